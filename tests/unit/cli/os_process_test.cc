#include "cli/local_cluster/os_process.h"

#include <sys/wait.h>

#include <csignal>

#include "temporary_file.h"

namespace gyrefs::cli {
namespace {

TEST(ProcessIdentityTest, DetectsReusedPid) {
  const TemporaryFile pid_file("");
  ASSERT_TRUE(ProcessIdentity::from_pid(::getpid()).save(pid_file.get_path()).ok());
  const ProcessIdentity identity = ProcessIdentity::load(pid_file.get_path());
  EXPECT_EQ(identity.get_state(), ProcessState::kRunning);
  EXPECT_EQ((ProcessIdentity{identity.pid, identity.start_time - 1, identity.boot_id}.get_state()),
            ProcessState::kDead);
  EXPECT_EQ((ProcessIdentity{identity.pid, identity.start_time, "earlier-boot"}.get_state()),
            ProcessState::kDead);
}

TEST(ProcessIdentityTest, TreatsDamagedPidFileAsDead) {
  for (const char* contents : {"", "text", "-1", "1"}) {
    EXPECT_EQ(ProcessIdentity::load(TemporaryFile(contents).get_path()).get_state(), ProcessState::kDead)
        << contents;
  }
}

TEST(ProcessIdentityTest, FollowsPauseAndDeath) {
  const TemporaryFile log("");
  const Result<pid_t> pid = spawn_daemon({"sleep", "60"}, "UNUSED=", log.get_path());
  ASSERT_TRUE(pid.ok()) << pid.status();
  const ProcessIdentity identity = ProcessIdentity::from_pid(*pid);
  siginfo_t information{};

  identity.send_signal(SIGSTOP);
  ::waitid(P_PID, *pid, &information, WSTOPPED);
  EXPECT_EQ(identity.get_state(), ProcessState::kPaused);

  identity.send_signal(SIGKILL);
  EXPECT_GE(identity.get_state(), ProcessState::kExiting);
  ::waitid(P_PID, *pid, &information, WEXITED | WNOWAIT);
  EXPECT_EQ(identity.get_state(), ProcessState::kDead);
  ::waitid(P_PID, *pid, &information, WEXITED);
}

}  // namespace
}  // namespace gyrefs::cli
