#include "fuse/caller/caller_job.h"

#include <gtest/gtest.h>

namespace gyrefs::fuse {
namespace {

TEST(CallerJobTest, FindsTheSlurmJobInEitherCgroupVersion) {
  EXPECT_EQ(parse_job("0::/system.slice/slurmstepd.scope/job_81234/step_0/user/task_3\n"), "slurm:81234");
  EXPECT_EQ(parse_job("0::/system.slice/n7_slurmstepd.scope/s7Q2M4XW9B3T00/step_0/user/task_3\n"),
            "slurm:s7Q2M4XW9B3T00");
  EXPECT_EQ(parse_job("0::/slurmstepd.scope/system\n"), "/slurmstepd.scope/system");
  EXPECT_EQ(parse_job("9:name=systemd:/system.slice/slurmd.service\n"
                      "4:freezer:/slurm_node7/uid_1000/job_17/step_batch\n0::/system.slice/slurmd.service\n"),
            "slurm:17");
}

TEST(CallerJobTest, UsesThePathOfAnotherCgroup) {
  EXPECT_EQ(parse_job("4:memory:/limited\n9:name=systemd:/a.scope\n0::/b:c.scope\n"), "/b:c.scope");
  EXPECT_EQ(parse_job("4:memory:/limited\n9:name=systemd:/a.scope\n0::/\n"), "/a.scope");
  EXPECT_EQ(parse_job("4:memory:/limited\n0::/\n"), "/limited");
  EXPECT_EQ(parse_job("0::/batch/job_5\n"), "/batch/job_5");
  EXPECT_EQ(parse_job("0::/slurm/job_x\n"), "/slurm/job_x");
  EXPECT_EQ(parse_job("0::/" + std::string(5000, 'a')).size(), 256);
  for (const char* text : {"", "0::/\n", "malformed\n0:"}) EXPECT_EQ(parse_job(text), "/");
}

}  // namespace
}  // namespace gyrefs::fuse
