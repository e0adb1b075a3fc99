package io.kestrel.storage.index;

import io.kestrel.core.store.RangeSet;
import io.kestrel.protocol.command.IdRun;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The runs of an {@link IndexView}. Immutable. A change copies arrays of references, and visits
 * only the runs that overlap the changed one. Any two runs are disjoint, or one covers the other.
 */
final class RunList {
  static final RunList EMPTY = new RunList(Tier.EMPTY, Tier.EMPTY);

  /**
   * The local runs, or the remote ones.
   *
   * @param uncovered the runs that no other covers, in ascending order
   * @param covered the other runs
   */
  record Tier(List<RunFile> uncovered, List<RunFile> covered, RangeSet positions) {
    static final Tier EMPTY = new Tier(List.of(), List.of(), new RangeSet());

    private Tier replaceRuns(List<RunFile> removed, List<RunFile> added) {
      if (removed.isEmpty() && added.isEmpty()) {
        return this;
      }
      Tier next = new Tier(new ArrayList<>(uncovered), new ArrayList<>(covered), positions.copy());
      if (!removed.isEmpty()) {
        next.covered.removeAll(new HashSet<>(removed));
        removed.forEach(next::removeIfUncovered);
      }
      added.forEach(next::insertRun);
      return next;
    }

    private void removeIfUncovered(RunFile run) {
      int index = findIndex(run.getRange().start());
      if (index < uncovered.size() && uncovered.get(index).equals(run)) {
        uncovered.remove(index);
        positions.remove(run.getRange());
        List<RunFile> parts =
            covered.stream().filter(part -> run.getRun().coversRun(part.getRun())).toList();
        covered.removeAll(parts);
        parts.forEach(this::insertRun);
      }
    }

    private void insertRun(RunFile run) {
      int first = findIndex(run.getRange().start());
      if (first < uncovered.size() && uncovered.get(first).getRun().coversRun(run.getRun())) {
        covered.add(run);
        return;
      }
      List<RunFile> parts = uncovered.subList(first, findIndex(run.getRange().end()));
      covered.addAll(parts);
      parts.clear();
      uncovered.add(first, run);
      positions.add(run.getRange());
    }

    /** Returns the index of the first uncovered run that ends above {@code position}. */
    private int findIndex(long position) {
      int low = 0;
      for (int high = uncovered.size(); low < high; ) {
        int middle = (low + high) >>> 1;
        if (uncovered.get(middle).getRange().end() > position) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return low;
    }

    private @Nullable RunFile findFile(IdRun run) {
      int index = findIndex(run.start());
      return index < uncovered.size() && uncovered.get(index).getRun().equals(run)
          ? uncovered.get(index)
          : covered.stream().filter(file -> file.getRun().equals(run)).findAny().orElse(null);
    }
  }

  final Tier local;
  final Tier remote;

  /** A race only repeats the computation. */
  private volatile @Nullable List<List<RunFile>> merges;

  private RunList(Tier local, Tier remote) {
    this.local = local;
    this.remote = remote;
  }

  RunList replaceRuns(List<RunFile> removed, List<RunFile> added) {
    return new RunList(
        local.replaceRuns(selectRuns(removed, true), selectRuns(added, true)),
        remote.replaceRuns(selectRuns(removed, false), selectRuns(added, false)));
  }

  List<RunFile> listAll() {
    List<RunFile> runs = new ArrayList<>();
    List.of(local.uncovered, local.covered, remote.uncovered, remote.covered).forEach(runs::addAll);
    return runs;
  }

  boolean containsFile(RunFile file) {
    return file.equals((file.isLocal() ? local : remote).findFile(file.getRun()));
  }

  /** Returns the file of {@code run}, the local one if it has both, or null. */
  @Nullable RunFile findFile(IdRun run) {
    RunFile file = local.findFile(run);
    return file != null ? file : remote.findFile(run);
  }

  /** Returns the runs that no look-up reads, except the local ones of {@code retainedRuns}. */
  List<RunFile> listObsoleteRuns(Set<IdRun> retainedRuns) {
    List<RunFile> obsolete = new ArrayList<>(remote.covered);
    local.covered.stream()
        .filter(run -> !retainedRuns.contains(run.getRun()))
        .forEach(obsolete::add);
    // A table may be dropped, so only local runs replace a remote one.
    remote.uncovered.stream()
        .filter(run -> local.positions.containsRange(run.getRange()))
        .forEach(obsolete::add);
    return obsolete;
  }

  /**
   * Returns the inputs of each possible merge that ends at or below {@code limit}, smallest first.
   */
  List<List<RunFile>> listMerges(RunLayout layout, long limit) {
    List<List<RunFile>> all = merges;
    if (all == null) {
      all = computeMerges(layout);
      merges = all;
    }
    return all.stream().filter(inputs -> inputs.getLast().getRange().end() <= limit).toList();
  }

  private List<List<RunFile>> computeMerges(RunLayout layout) {
    List<RunFile> runs = local.uncovered;
    List<List<RunFile>> found = new ArrayList<>();
    for (int index = 1; index < layout.rangeLevels().size(); index++) {
      int inputLevel = layout.rangeLevels().get(index - 1);
      int level = layout.rangeLevels().get(index);
      int inputCount = 1 << (level - inputLevel);
      for (int first = 0; first + inputCount <= runs.size(); first++) {
        List<RunFile> inputs = runs.subList(first, first + inputCount);
        if (RunLayout.getRange(level, inputs.getFirst().getRange().start()).end()
                == inputs.getLast().getRange().end()
            && inputs.stream()
                .map(RunFile::getRange)
                .allMatch(input -> input.equals(RunLayout.getRange(inputLevel, input.start())))) {
          found.add(List.copyOf(inputs));
        }
      }
    }
    return found;
  }

  private static List<RunFile> selectRuns(List<RunFile> runs, boolean isLocal) {
    return runs.stream().filter(run -> run.isLocal() == isLocal).toList();
  }
}
