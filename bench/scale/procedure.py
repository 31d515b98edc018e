"""The steps that every machine runs in lockstep."""

import io
import json
import lzma
import os
import signal
import socket
import subprocess
import tarfile
import time
from pathlib import Path

from commands import wait_until

from scale.machine import MANAGER_COUNT, RENDEZVOUS_PORT, Machine
from scale.probe import NetworkProbe, probe_disk
from scale.rendezvous import RendezvousClient, RendezvousServer

METANODE_INDEX = 1
PAUSED_INDEX = MANAGER_COUNT
POWER_LOSS_INDEX = MANAGER_COUNT + 1
PAUSE_SECONDS = 40
INSPECTION_SECONDS = 5
SEED = 1
SHARED_FILES = {"checkpoint": f"forecast-{SEED}/checkpoint", "log": f"forecast-{SEED}/progress.log",
                "recorded-checkpoint": "record/checkpoint", "recorded-log": "record/log"}
# Of all machines together, so that the size of the history does not depend on their number.
RECORDED_STEPS_PER_SECOND = 350
# The reference clock answers one machine at a time, or its queue would widen the error bounds.
CLOCK_STAGGER_SECONDS = 0.005
MAX_UPLOADED_LOG_SIZE = 256 << 10


class Procedure:
    def __init__(self, machine: Machine) -> None:
        self.machine = machine
        self.arguments = machine.arguments
        self.history_file = machine.output_directory / "history"
        self.result_directory: Path = machine.directory / "results"
        address = machine.hosts[0], RENDEZVOUS_PORT
        if machine.index == 0:
            self.result_directory.mkdir(exist_ok=True)
            self.server = RendezvousServer(address, len(machine.hosts), self.result_directory)
        self.rendezvous = RendezvousClient(address, machine.index)

    def log_event(self, name: str, **values: object) -> None:
        with open(self.machine.output_directory / "events", "a") as events:
            print(json.dumps({"event": name, "time": time.time(), **values}), file=events)

    def wait_at_barrier(self, name: str) -> None:
        self.rendezvous.wait_at_barrier(name)
        self.log_event(name)

    def disconnect(self) -> None:
        """Keeps the server alive until it has answered the last barrier."""
        self.wait_at_barrier("done")
        if self.machine.index == 0:
            time.sleep(2)

    def set_up_cluster(self) -> None:
        machine = self.machine
        self.log_event("launched", host=machine.host, host_name=socket.gethostname())
        probe = NetworkProbe(machine.hosts, machine.index)
        rates = probe_disk(self.arguments.disk.with_suffix(".probe"))
        machine.format_disk()
        self.wait_at_barrier("formatted")
        for peer_count in self.arguments.probe_peer_counts:
            rates[f"send_to_{peer_count}"] = probe.measure_rate(peer_count, self.arguments.probe_seconds)
            self.wait_at_barrier(f"probed_{peer_count}")
        self.log_event("roofline", rates=rates)
        self.record_clock_offset()
        self.wait_at_barrier("measured_clocks")
        machine.start_daemons()
        self.wait_at_barrier("mounted")

    def record_clock_offset(self) -> None:
        time.sleep(self.machine.index * CLOCK_STAGGER_SECONDS)
        offset = self.rendezvous.measure_clock_offset()
        self.log_event("clock", **offset)
        with open(self.history_file, "a") as history:
            history.write("\n" + json.dumps(offset))

    def run_with_faults(self) -> None:
        machine = self.machine
        self.set_up_cluster()
        if machine.index == METANODE_INDEX:
            self.start_recorder("1ms").wait()
            # This makes the node their metanode.
            for path in (machine.mount / "record").iterdir():
                path.chmod(path.stat().st_mode)
        self.wait_at_barrier("created_recorded_files")
        self.log_event("cpu", **machine.get_cpu_seconds())
        recorder = self.start_recorder("1h")
        forecast = self.start_forecast("checkpoint")
        if machine.index in (METANODE_INDEX, PAUSED_INDEX, POWER_LOSS_INDEX):
            self.inject_fault()
        forecast.wait()
        self.verify_run(recorder)

    def resume_after_power_loss(self) -> None:
        self.log_event("restarted")
        self.machine.start_daemons()
        self.log_event("remounted")
        self.verify_run(self.start_recorder("1h"))

    def start_recorder(self, duration: str) -> subprocess.Popen[bytes]:
        machine = self.machine
        return machine.start_process(
            "record", "bench", "record", machine.mount, f"--output={self.history_file}",
            f"--duration={duration}", "--no-final-pass", "--workloads=append,checkpoint",
            f"--step-interval={len(machine.hosts) * 1000 // RECORDED_STEPS_PER_SECOND}ms",
            "--max-write-size=2KiB", "--checkpoint-size=1TiB", "--log-size=1TiB",
            f"--first-rank={machine.index}", f"--rank-count={len(machine.hosts)}")

    def start_forecast(self, phase: str) -> subprocess.Popen[bytes]:
        machine = self.machine
        return machine.start_process(
            phase, "bench", "forecast", *machine.get_benchmark_arguments(), f"--phases={phase}", "--json",
            f"--seed={SEED}", f"--outcome-directory={machine.directory}",
            f"--creator-rank={METANODE_INDEX * self.arguments.ranks_per_mount}", *self.arguments.options)

    def inject_fault(self) -> None:
        machine = self.machine
        wait_until(lambda: any(machine.directory.glob("*.outcome")), "the start of the checkpoint", 120)
        pause_delay, power_loss_delay, kill_delay = self.arguments.fault_times
        if machine.index == METANODE_INDEX:
            time.sleep(kill_delay - INSPECTION_SECONDS)
            for name, path in SHARED_FILES.items():
                machine.start_process(f"inspect-{name}", "inspect", "--json", machine.mount / path)
            time.sleep(INSPECTION_SECONDS)
            self.log_event("fault_kill", **machine.get_cpu_seconds())
            os.kill(machine.get_process_id("node"), signal.SIGKILL)
            time.sleep(1)
            machine.start_node()
            self.log_event("remounted")
        elif machine.index == PAUSED_INDEX:
            time.sleep(pause_delay)
            self.log_event("fault_pause")
            os.kill(machine.get_process_id("node"), signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            os.kill(machine.get_process_id("node"), signal.SIGCONT)
            self.log_event("fault_resume")
        else:
            time.sleep(power_loss_delay)
            self.log_event("fault_power_loss_due")
            (machine.directory / "power-loss-due").touch()

    def verify_run(self, recorder: subprocess.Popen[bytes]) -> None:
        machine = self.machine
        self.wait_at_barrier("wrote_checkpoint")
        self.log_event("cpu", **machine.get_cpu_seconds())
        recorder.terminate()
        self.log_event("recorder_exit", code=recorder.wait())
        self.wait_at_barrier("stopped_recorders")
        processes = [self.start_forecast("verify")]
        if machine.index == 0:
            processes.append(machine.start_process("final-pass", "bench", "record", machine.mount,
                                                   "--duration=0s", f"--output={self.history_file}"))
        for process in processes:
            process.wait()
        self.wait_at_barrier("verified")
        self.record_clock_offset()
        if machine.index == 0:
            machine.start_process("status", "status", machine.config_file, "--json").wait()
        machine.start_process("stats", "stats", machine.mount, "--json").wait()
        self.wait_at_barrier("measured_clocks_again")
        self.rendezvous.upload_result(self.pack_output())
        self.disconnect()

    def pack_output(self) -> bytes:
        buffer = io.BytesIO()
        with tarfile.open(fileobj=buffer, mode="w") as archive:
            for path in self.machine.output_directory.iterdir():
                data = path.read_bytes()
                if path.suffix == ".log" and self.machine.index >= MANAGER_COUNT:
                    data = data[:MAX_UPLOADED_LOG_SIZE]
                member = tarfile.TarInfo(path.name)
                member.size = len(data)
                archive.addfile(member, io.BytesIO(data))
        return lzma.compress(buffer.getvalue(), preset=2)
