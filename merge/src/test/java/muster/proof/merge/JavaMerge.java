package muster.proof.merge;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import muster.proof.codec.Decoder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;

/**
 * Lets checker/test/random.test.mjs ask the Java merge. Each line of input has, in hexadecimal, a
 * roster, logs and queries. For each query it prints a line with the answer.
 */
final class JavaMerge {
  private static final int MANY = 1 << 20;

  private JavaMerge() {}

  public static void main(String[] arguments) {
    var lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.US_ASCII));
    List<List<String>> answers =
        lines.lines().toList().parallelStream()
            .map(line -> answers(new Decoder(HexFormat.of().parseHex(line))))
            .toList();
    answers.forEach(some -> some.forEach(System.out::println));
  }

  private static List<String> answers(Decoder in) {
    Roster roster = Roster.of(in.list(MANY, FieldRecord::read));
    Map<Entry, List<FieldRecord>> logs = new LinkedHashMap<>();
    for (int left = in.count(MANY); left > 0; left--) {
      logs.put(Entry.read(in), in.list(MANY, FieldRecord::read));
    }
    List<Entry> entries = new ArrayList<>(logs.keySet());
    entries.add(roster.entry());
    List<String> answers = new ArrayList<>();
    for (Query query : in.list(MANY, Query::read)) {
      Merge merge = new Merge(query, Frontier.of(entries), roster);
      logs.forEach((entry, records) -> records.forEach(record -> merge.add(entry, record)));
      answers.add(HexFormat.of().formatHex(merge.finish().encode()));
    }
    return answers;
  }
}
