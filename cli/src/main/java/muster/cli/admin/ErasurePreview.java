package muster.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import muster.api.Finding;
import muster.api.Words;
import muster.cli.admin.KeysToErase.Named;
import muster.cli.source.Hubs;
import muster.client.read.ApiException;
import muster.client.read.HubClient;
import muster.client.read.ProtectedJson;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.RecordKeys;
import muster.proof.log.RecordId;
import muster.proof.merge.Page;
import muster.proof.merge.Spelling;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;

/** What an order would do to the records that one hub holds of some keys. */
record ErasurePreview(
    long erasable,
    long attachments,
    long erasedBefore,
    long plain,
    List<String> unseen,
    List<String> decisions,
    List<String> corrected) {
  static ErasurePreview of(HubClient hub, List<Named> keys) throws IOException {
    List<RecordId> ids = new ArrayList<>();
    List<Integer> files = new ArrayList<>();
    List<String> unseen = new ArrayList<>();
    for (Named key : keys) {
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
        unseen,
        decisionsOn(hub, keys),
        correctedKeys(hub, keys));
  }

  /**
   * The other spellings of those keys that the hub has records of. It reads the whole history of
   * each spelling of their kinds, since a doubt names no look-alike that has been settled.
   */
  static List<Named> lookAlikes(HubClient hub, List<Named> keys) throws IOException {
    if (keys.isEmpty()) {
      return List.of();
    }
    Set<Named> folded = keys.stream().map(Named::folded).collect(Collectors.toSet());
    Set<Named> found = new LinkedHashSet<>(keys);
    Consumer<JsonNode> note =
        row -> {
          var other = new Named(row.path("kind").asText(), row.path("key").asText());
          if (folded.contains(other.folded())) {
            found.add(other);
          }
        };
    Set<String> kinds = folded.stream().map(Named::kind).collect(Collectors.toSet());
    for (String kind : hub.allKinds(ReadOptions.RECENT)) {
      if (kinds.contains(Spelling.fold(kind))) {
        forEach(hub, wholeHistoryOf(kind), note);
      }
    }
    // A doubt also names those of a kind that the token may not read.
    for (Named key : keys) {
      forEach(hub, Question.of(new Question.DoubtsOn(key.kind(), key.key())), note);
    }
    keys.forEach(found::remove);
    return List.copyOf(found);
  }

  /** Those keys of an order of which the hub has records under a protected kind. */
  static List<String> keysIn(RosterChange.Erase order, HubClient hub, Roster roster)
      throws IOException {
    Set<ErasedKey> hashes = Set.copyOf(order.keys());
    Set<String> found = new LinkedHashSet<>();
    for (String kind : hub.allKinds(ReadOptions.RECENT)) {
      if (roster.protection(kind) != null) {
        forEach(
            hub,
            wholeHistoryOf(kind),
            row -> {
              var key = new Named(kind, row.path("key").asText());
              if (hashes.contains(key.hashed())) {
                found.add(key.toString());
              }
            });
      }
    }
    return List.copyOf(found);
  }

  /**
   * Those of the keys that have a value or a file in the clear, under any kind that orders match.
   */
  static Finding<List<String>> inTheClear(HubClient hub, List<Named> keys) throws IOException {
    boolean isComplete = Hubs.currentFrontier(hub) != null;
    List<String> found = new ArrayList<>();
    for (Named key : underMatchingKinds(hub, keys)) {
      if (allResults(hub, Question.historyOf(key.kind(), key.key())).stream()
          .filter(record -> !record.has(ProtectedJson.PROTECTION))
          .anyMatch(record ->
              List.of("set", "log").contains(record.path("op").asText())
                  || !record.path("attachments").isEmpty()
                  || (record.has("blob_bytes") && !record.has("sheet")))) {
        found.add(key.toString());
      }
    }
    if (!found.isEmpty()) {
      return new Finding.Found<>(found);
    }
    return isComplete ? new Finding.Absent<>() : new Finding.Unknown<>("The hub is PROVISIONAL.");
  }

  private static Set<Named> underMatchingKinds(HubClient hub, List<Named> keys) throws IOException {
    Set<Named> all = new LinkedHashSet<>(keys);
    Map<String, List<String>> spellings =
        hub.allKinds(ReadOptions.RECENT).stream().collect(Collectors.groupingBy(Spelling::fold));
    for (Named key : keys) {
      spellings.getOrDefault(Spelling.fold(key.kind()), List.of()).stream()
          .map(kind -> new Named(kind, key.key()))
          .filter(other -> other.hashed().equals(key.hashed()))
          .forEach(all::add);
    }
    return all;
  }

  /** Other keys that a correction ties to these, as when a phone's edit has changed a tag. */
  private static List<String> correctedKeys(HubClient hub, List<Named> keys) throws IOException {
    CorrectedKeys ties = new CorrectedKeys();
    for (String kind : keys.stream().map(Named::kind).distinct().toList()) {
      forEach(hub, wholeHistoryOf(kind), ties::note);
    }
    return ties.tiedTo(keys).stream().map(Named::toString).toList();
  }

  /** The refs of protected decisions that judged those keys, or are sealed and so may have. */
  private static List<String> decisionsOn(HubClient hub, List<Named> keys) throws IOException {
    Set<String> refs = new LinkedHashSet<>();
    try {
      forEach(
          hub,
          wholeHistoryOf(Question.DECISION_KIND),
          decision -> {
            if (ProtectedJson.staysSealed(decision)
                || (decision.has(ProtectedJson.PROTECTION) && judges(decision, keys))) {
              refs.add(decision.path("key").asText());
            }
          });
    } catch (ApiException e) {
      e.rethrowUnless(HttpURLConnection.HTTP_FORBIDDEN);
    }
    return List.copyOf(refs);
  }

  private static boolean judges(JsonNode decision, List<Named> keys) {
    return decision
        .at("/value/require")
        .valueStream()
        .anyMatch(term -> keys.stream().anyMatch(key -> isAbout(term.asText(), key.folded())));
  }

  /** A kind or a key may have a colon, and the dispatcher may have typed another spelling. */
  private static boolean isAbout(String term, Named folded) {
    for (int one = term.indexOf(':'); one >= 0; one = term.indexOf(':', one + 1)) {
      if (Spelling.fold(term.substring(0, one)).equals(folded.kind())) {
        for (int two = term.indexOf(':', one + 1); two >= 0; two = term.indexOf(':', two + 1)) {
          if (Spelling.fold(term.substring(one + 1, two)).equals(folded.key())) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static Question wholeHistoryOf(String kind) {
    return Question.of(new Question.Keyed(kind, "", false, true)).withLimit(Page.MAX_LIMIT);
  }

  private static List<JsonNode> allResults(HubClient hub, Question first) throws IOException {
    List<JsonNode> results = new ArrayList<>();
    forEach(hub, first, results::add);
    return results;
  }

  private static void forEach(HubClient hub, Question first, Consumer<JsonNode> action)
      throws IOException {
    for (Question next = first; next != null; ) {
      Reading page = hub.query(next, ReadOptions.RECENT);
      page.results().forEach(action);
      next = page.cursor() == null ? null : next.withCursor(page.cursor());
    }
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
    if (!decisions.isEmpty()) {
      lines.add(
          "These decisions may quote their hidden fields: %s. Erase those with --kind decision."
              .formatted(Words.some(decisions)));
    }
    if (!corrected.isEmpty()) {
      lines.add(
          "NOT INCLUDED: corrections have moved records to or from %s. Erase those too, if they are about the same people."
              .formatted(Words.some(corrected)));
    }
    if (!unseen.isEmpty()) {
      lines.add("It has no record of " + Words.some(unseen) + ".");
    }
    return lines;
  }
}
