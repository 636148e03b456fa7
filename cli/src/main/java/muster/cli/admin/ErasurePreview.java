package muster.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import muster.api.Words;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.RecordKeys;
import muster.merge.Spelling;
import muster.proof.log.RecordId;

/** What an order would do to the records that one hub holds of some keys. */
record ErasurePreview(
    long erasable, long attachments, long erasedBefore, long plain, List<String> unseen) {
  static ErasurePreview of(HubClient hub, List<KeysToErase.Named> keys) throws IOException {
    List<RecordId> ids = new ArrayList<>();
    List<Integer> files = new ArrayList<>();
    List<String> unseen = new ArrayList<>();
    for (KeysToErase.Named key : keys) {
      int before = ids.size();
      for (JsonNode record : allResults(hub, Question.historyOf(key.kind(), key.key()))) {
        ids.add(RecordId.parse(record.path("record_id").asText()));
        files.add(record.path("attachments").size());
      }
      if (ids.size() == before) {
        unseen.add(key.toString());
      }
    }
    List<String> states = hub.keysByItsWord(ids).stream().map(RecordKeys.Said::state).toList();
    return new ErasurePreview(
        Collections.frequency(states, RecordKeys.HELD),
        IntStream.range(0, ids.size())
            .filter(i -> RecordKeys.HELD.equals(states.get(i)))
            .mapToLong(files::get)
            .sum(),
        Collections.frequency(states, RecordKeys.ERASED),
        Collections.frequency(states, RecordKeys.PLAIN),
        unseen);
  }

  /** The other spellings of those keys that the hub has records of. */
  static List<KeysToErase.Named> lookAlikes(HubClient hub, List<KeysToErase.Named> keys)
      throws IOException {
    Set<KeysToErase.Named> found = new LinkedHashSet<>();
    for (KeysToErase.Named key : keys) {
      for (JsonNode doubt :
          allResults(hub, Question.of(new Question.DoubtsOn(key.kind(), key.key())))) {
        var other = new KeysToErase.Named(doubt.path("kind").asText(), doubt.path("key").asText());
        if (Spelling.fold(other.kind()).equals(Spelling.fold(key.kind()))
            && Spelling.fold(other.key()).equals(Spelling.fold(key.key()))) {
          found.add(other);
        }
      }
    }
    keys.forEach(found::remove);
    return List.copyOf(found);
  }

  private static List<JsonNode> allResults(HubClient hub, Question first) throws IOException {
    List<JsonNode> results = new ArrayList<>();
    for (Question next = first; next != null; ) {
      Reading page = hub.query(next, ReadOptions.RECENT);
      results.addAll(page.results());
      next = page.cursor() == null ? null : next.withCursor(page.cursor());
    }
    return results;
  }

  List<String> lines() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "The hub holds %s and %s that would be erased."
            .formatted(Words.count(erasable, "record"), Words.count(attachments, "attachment")));
    if (plain > 0) {
      lines.add(
          "NOT ERASABLE: %s in the clear, which will stay readable."
              .formatted(Words.count(plain, "record")));
    }
    if (!unseen.isEmpty()) {
      lines.add("It has no record of " + Words.some(unseen) + ".");
    }
    return lines;
  }
}
