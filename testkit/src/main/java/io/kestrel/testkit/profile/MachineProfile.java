package io.kestrel.testkit.profile;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where one machine's time went, from time 0 to the end of the traffic.
 *
 * @param coreCount the cores that the run may use. The percentages are of their time, and include
 *     other programs.
 * @param stealPercent the time that a virtual machine's host withheld
 * @param diskWaitPercent the time in which some task waited for a disk; null if the kernel does not
 *     report it
 * @param sentMbPerS over all network interfaces, the loopback included
 */
public record MachineProfile(
    String host,
    int coreCount,
    double busyPercent,
    double stealPercent,
    @Nullable Double diskWaitPercent,
    double sentMbPerS,
    List<ProcessProfile> processes) {
  public boolean hasProcess(Role role) {
    return processes.stream().anyMatch(process -> process.role == role);
  }

  /** What a process runs. */
  public enum Role {
    REPLICA,
    BANKS
  }

  /**
   * One process, while it ran.
   *
   * @param threads by the threads' name without its trailing numbers
   */
  public record ProcessProfile(String name, Role role, Map<String, ThreadGroupProfile> threads) {
    public double sumCores() {
      return threads.values().stream().mapToDouble(ThreadGroupProfile::cores).sum();
    }
  }

  /**
   * The threads of one name. The percentages are those of the thread that ran longest.
   *
   * @param cores the CPU time of all of them per second
   * @param kernelPercent a part of {@code runningPercent}
   * @param queuedPercent the time in which it was runnable, and waited for a core
   * @param saturatedPercent the seconds in which it was runnable for 90% of the time or more
   */
  public record ThreadGroupProfile(
      double cores,
      double runningPercent,
      double kernelPercent,
      double queuedPercent,
      double saturatedPercent) {}
}
