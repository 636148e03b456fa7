package muster.proof.legacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import muster.proof.merge.SheetSample;

/**
 * Finds each sheet that is like one which was written apart from it. A sum may have thousands, so
 * this counts shared fingerprints through an inverted index, and lists no pairs.
 */
final class AlikeImports {
  /** The sample of an import, or of one that it replaced. */
  record Sampled(BatchStart rows, BatchWriter writer, SheetSample sample) {}

  private final List<Sampled> sheets;
  private final Map<Integer, int[]> holders = new HashMap<>();
  private final BitSet found = new BitSet();

  // By a sheet's index.
  private final int[] writerNumber;
  private final int[] lastMetBy;
  private final int[] sharedFingerprints;

  private AlikeImports(List<Sampled> sheets) {
    this.sheets = sheets;
    writerNumber = new int[sheets.size()];
    lastMetBy = new int[sheets.size()];
    sharedFingerprints = new int[sheets.size()];
    Arrays.fill(lastMetBy, -1);
    Map<BatchWriter, Integer> numbers = new HashMap<>();
    Map<Integer, List<Integer>> byFingerprint = new HashMap<>();
    for (int i = 0; i < sheets.size(); i++) {
      writerNumber[i] = numbers.computeIfAbsent(sheets.get(i).writer(), _ -> numbers.size());
      for (int fingerprint : sheets.get(i).sample().fingerprints()) {
        byFingerprint.computeIfAbsent(fingerprint, _ -> new ArrayList<>()).add(i);
      }
    }
    byFingerprint.forEach((fingerprint, all) ->
        holders.put(fingerprint, all.stream().mapToInt(Integer::intValue).toArray()));
  }

  static List<Sampled> among(List<Sampled> sheets) {
    AlikeImports search = new AlikeImports(sheets);
    IntStream.range(0, sheets.size()).filter(i -> !search.found.get(i)).forEach(search::compare);
    return search.found.stream().mapToObj(sheets::get).toList();
  }

  /** The rarest fingerprints come first, so those that all sheets have are seldom reached. */
  private void compare(int own) {
    List<int[]> lists =
        sheets.get(own).sample().fingerprints().stream()
            .map(holders::get)
            .sorted(Comparator.comparingInt(list -> list.length))
            .toList();
    int needed = sheets.get(own).sample().fewestShared();
    int most = 0;
    for (int done = 0; done < lists.size() && most + lists.size() - done >= needed; done++) {
      for (int other : lists.get(done)) {
        if (writerNumber[other] != writerNumber[own]) {
          int shared = lastMetBy[other] == own ? sharedFingerprints[other] + 1 : 1;
          lastMetBy[other] = own;
          sharedFingerprints[other] = shared;
          most = Math.max(most, shared);
          if (shared >= needed) {
            judge(own, other, shared);
          }
        }
      }
    }
  }

  private void judge(int own, int other, int shared) {
    Sampled one = sheets.get(own);
    Sampled two = sheets.get(other);
    if (!(found.get(own) && found.get(other))
        && one.sample().isLike(two.sample(), shared)
        && BatchWriter.areApart(List.of(one.writer(), two.writer()))) {
      found.set(own);
      found.set(other);
    }
  }
}
