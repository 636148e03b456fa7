package muster.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.secret.KeyState;
import muster.api.secret.WantedKey;
import muster.client.read.ApiException;
import muster.client.read.ConfirmationReply;
import muster.client.read.Evidence;
import muster.client.read.HubReads;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.RecentIntake;
import muster.client.read.ShortReply;
import muster.client.read.ShortRequest;
import muster.client.read.ShownRecord;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.Anchor;
import muster.proof.file.Answers;
import muster.proof.file.Attestation;
import muster.proof.file.Confirmation;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.file.ShortProof;
import muster.proof.file.ShortReads;
import muster.proof.file.Witness;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Cause;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Merge;
import muster.proof.merge.Page;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Result;
import muster.proof.roster.Roster;
import muster.proof.tree.HashTree;
import muster.protocol.prove.ShortDraft;

/**
 * The hub that a {@link MemoryCluster}'s units ask. Its answers are those of {@link Merge}, and
 * signed.
 */
public final class MemoryHub implements HubReads {
  private static final SigningKey KEY = MemoryCluster.key("h0");

  /** Runs before the next fresh read, as what happens while that waits. */
  public interface Meanwhile {
    void happen() throws IOException;
  }

  private record Proved(View view, Proof proof) {}

  private record Cursor(Proved at, Place after) {}

  /** Some logs, and a roster. No branch includes another. */
  public record View(WholeLog rosterLog, Roster roster, List<WholeLog> branches) {
    public View with(WholeLog branch) {
      if (branches.stream().anyMatch(held -> held.includes(branch))) {
        return this;
      }
      return new View(
          rosterLog,
          roster,
          Stream.concat(branches.stream().filter(held -> !branch.includes(held)), Stream.of(branch))
              .sorted(Comparator.comparing(WholeLog::entry))
              .toList());
    }

    List<WholeLog> logs() {
      return Stream.concat(Stream.of(rosterLog), branches.stream()).toList();
    }

    public Frontier frontier() {
      return Frontier.of(logs().stream().map(WholeLog::entry).toList());
    }

    public Answer answer(Query query) {
      Merge merge = new Merge(query, frontier(), roster);
      branches.forEach(log -> log.records().forEach(record -> merge.add(log.entry(), record)));
      return merge.finish();
    }

    List<Bytes> answers(List<Bytes> queries) {
      return queries.stream()
          .map(query -> Bytes.of(answer(Query.decode(query.toArray())).encode()))
          .toList();
    }

    public long sum(Keys key) {
      return answer(new Query.Values(key, Page.FIRST)).results().stream()
          .mapToLong(row -> row instanceof Result.Sum sum ? sum.total().longValueExact() : 0)
          .sum();
    }

    public List<Cause> doubts(Keys key) {
      return answer(new Query.Doubts(key, Page.FIRST, DoubtRules.THIRD)).results().stream()
          .map(row -> ((Result.Doubt) row).cause())
          .distinct()
          .toList();
    }
  }

  private DoubtRules doubtRules = DoubtRules.THIRD;
  private BiFunction<Query, Answer, Answer> told = (_, truth) -> truth;
  private final MemoryCluster cluster;
  private final Map<Hash, Proved> proofs = new HashMap<>();
  private final List<Cursor> cursors = new ArrayList<>();
  private final Map<Reading.Range, Long> arrivals = new HashMap<>();
  private final List<String> refused = new ArrayList<>();
  private int intakeRequests;
  private int shortRequests;
  private boolean givesShortProofs = true;
  private Label label = Label.COMPLETE;
  private List<WholeLog> branches = List.of();
  private Meanwhile meanwhile = () -> {};

  MemoryHub(MemoryCluster cluster) {
    this.cluster = cluster;
  }

  public View view() {
    return new View(cluster.rosterBranch(), cluster.roster(), branches);
  }

  public void take(WholeLog branch) {
    long held =
        branches.stream()
            .filter(log -> log.unit() == branch.unit())
            .mapToLong(WholeLog::size)
            .max()
            .orElse(0);
    branches = view().with(branch).branches();
    if (held < branch.size()) {
      String unit = new Names(cluster.roster()).unit(branch.unit());
      arrivals.put(new Reading.Range(unit, held, branch.size()), cluster.peekMillis());
    }
  }

  /** Says from now on that the unit has used its share of the disks. */
  public void refuse(String unit) {
    refused.add(unit);
  }

  @Override
  public RecentIntake intake(Duration within) {
    intakeRequests++;
    long sinceMillis = cluster.peekMillis() - within.toMillis();
    return new RecentIntake(
        arrivals.keySet().stream().filter(range -> arrivals.get(range) > sinceMillis).toList(),
        refused,
        false);
  }

  /** As after a declared loss. */
  public void loseFrom(long unit, int position) {
    List<WholeLog> held = branches;
    branches = List.of();
    held.forEach(
        log -> take(log.unit() == unit ? log.prefix(Math.min(position, log.size())) : log));
  }

  public int intakeRequests() {
    return intakeRequests;
  }

  public void turnProvisional() {
    label = Label.PROVISIONAL;
  }

  /** Another hub, which is cut off and has just these logs. */
  public MemoryHub cutOffWith(List<WholeLog> logs) {
    MemoryHub other = new MemoryHub(cluster);
    logs.forEach(other::take);
    other.turnProvisional();
    return other;
  }

  public void duringNextRead(Meanwhile events) {
    meanwhile = events;
  }

  /** From now on it signs doubts by these rules, whichever were asked for. */
  public void findDoubtsBy(DoubtRules rules) {
    doubtRules = rules;
  }

  @Override
  public Reading query(Question question, ReadOptions options) throws IOException {
    Cursor cursor =
        question.cursor() == null ? null : cursors.get(Integer.parseInt(question.cursor()));
    Proved at = cursor == null ? provedFor(options) : cursor.at;
    int limit = question.limit() == 0 ? Page.FIRST.limit() : question.limit();
    Page page =
        new Page(limit, question.blobs(), cursor == null ? null : cursor.after)
            .in(
                Collections.min(
                    List.of(question.version(), QueryVersion.latestAt(at.view.roster()))));
    Query query = queryOf(question.subject(), page, new Names(at.view.roster()));
    // The merge has only today's rules of doubt, so by former ones it finds none.
    boolean former = query instanceof Query.Doubts doubts && doubts.rules() != DoubtRules.THIRD;
    return reading(
        at, query, former ? new Answer(List.of(), null) : told.apply(query, at.view.answer(query)));
  }

  @Override
  public Reading prove(ReadOptions options) throws IOException {
    return reading(provedFor(options), null, null);
  }

  @Override
  public ConfirmationReply confirm(ProofFile file, Duration wait, boolean withNewest) {
    View view = proofs.get(file.proof().hash()).view;
    Hash digest =
        Answers.hashing(file.queries(), view.answers(file.queries()))
            .digest(view.frontier().root());
    List<Integer> others = inReach(view).skip(1).limit(view.roster().quorum().liars()).toList();
    List<byte[]> signatures = new ArrayList<>();
    for (Confirmation one : MemorySigners.sign(view.roster().cluster(), others, digest)) {
      Encoder out = new Encoder();
      one.write(out);
      signatures.add(out.toByteArray());
    }
    return others.isEmpty()
        ? ConfirmationReply.none("There is no other hub.")
        : new ConfirmationReply(signatures, null, true, false, null);
  }

  @Override
  public ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
      throws IOException {
    if (label != Label.COMPLETE || !givesShortProofs) {
      return null;
    }
    shortRequests++;
    Proved at = provedFor(options);
    Roster roster = at.view.roster();
    List<Bytes> answers =
        request.queries().stream()
            .map(query -> Query.decode(query.toArray()))
            .map(query -> Bytes.of(told.apply(query, at.view.answer(query)).encode()))
            .toList();
    ShortDraft draft = MemorySigners.draft(at.view, at.view.frontier(), at.proof, request.logs());
    ShortProof proof =
        new ShortProof(
            null,
            draft.witnesses(),
            draft.claim(),
            draft.frontier(),
            ShortReads.of(request.queries(), answers),
            MemorySigners.sign(
                roster.cluster(),
                inReach(at.view).limit(roster.quorum().liars() + 1L).toList(),
                draft.digest(Answers.hashing(request.queries(), answers))));
    return new ShortReply(
        reading(at, null, null),
        new ShortReply.Proved(
            ShortProof.fromBytes(proof.toBytes()),
            MemorySigners.rosterPast(request.roster(), at.view.rosterLog(), roster.cluster()),
            null));
  }

  /** Whether it does, or is like a hub of 0.4.1. */
  public void giveShortProofs(boolean gives) {
    givesShortProofs = gives;
  }

  public int shortRequests() {
    return shortRequests;
  }

  private Stream<Integer> inReach(View view) {
    return label == Label.COMPLETE ? view.roster().quorum().hubs().stream() : Stream.of(0);
  }

  @Override
  public List<ShownRecord> records(Hash proof, List<ShownRecord.Sought> asked) throws IOException {
    for (WholeLog log : proofs.get(proof).view.branches()) {
      Set<RecordId> ids = new HashSet<>(log.ids());
      if (ids.contains(asked.getFirst().id())) {
        HashTree tree = HashTree.of(FieldRecord.leafHashes(log.records()));
        return asked.stream()
            .map(ShownRecord.Sought::id)
            .takeWhile(ids::contains)
            .map(id ->
                ShownRecord.of(
                    log.records().get((int) id.position()), tree, id.position(), log.size()))
            .toList();
      }
    }
    throw new ApiException(409, "This hub does not hold record " + asked.getFirst().id() + ".");
  }

  /** From now on it signs these answers in place of the true ones. */
  public void lie(BiFunction<Query, Answer, Answer> instead) {
    told = instead;
  }

  @Override
  public List<String> allKinds(ReadOptions options) {
    throw new UnsupportedOperationException("Its token may read decisions");
  }

  @Override
  public List<KeyState> recordKeys(Hash clusterId, List<WantedKey> wanted) {
    return wanted.stream()
        .<KeyState>map(one ->
            new KeyState.Held(
                view().branches().stream()
                    .flatMap(branch -> branch.records().stream())
                    .map(FieldRecord::recordKey)
                    .filter(key -> key != null && key.hash().equals(one.keyHash()))
                    .findAny()
                    .orElseThrow()))
        .toList();
  }

  @Override
  public void ping() {}

  private Query queryOf(Question.Subject subject, Page page, Names names) throws IOException {
    return switch (subject) {
      case Question.Keyed(String kind, String text, boolean exact, boolean history) ->
          history
              ? new Query.History(new Keys(kind, text, exact), page)
              : new Query.Values(new Keys(kind, text, exact), page);
      case Question.Selected some -> some.query(page);
      case Question.WithPending(Question.Subject asked) ->
          new Query.WithPending(queryOf(asked, page, names));
      case Question.OverruledOn(String kind, String key) ->
          new Query.Overruled(Keys.one(kind, key), page);
      case Question.DoubtsOn on ->
          new Query.Doubts(Keys.one(on.kind(), on.key()), page, doubtRules);
      case Question.NamedOn named -> named.query(page);
      case Question.SheetsOf(String kind, String text, boolean exact) ->
          new Query.Sheets(new Keys(kind, text, exact), page);
      case Question.CountsOn(String kind, String key) ->
          new Query.Counts(Keys.one(kind, key), page);
      case Question.NewestOn(String kind, String key, long untilMillis, boolean anyChange) ->
          new Query.Newest(Keys.one(kind, key), untilMillis, anyChange, page);
      case Question.RequestedOn(String kind, String key, String unit, String requestId) ->
          new Query.Requested(
              key == null ? Keys.all(kind) : Keys.one(kind, key),
              names.idOf(unit),
              requestId,
              page);
      case Question.UnitFrom(String unit, long from) ->
          new Query.Unit(names.idOf(unit), from, page);
      default -> throw new UnsupportedOperationException(subject.toString());
    };
  }

  private Proved provedFor(ReadOptions options) throws IOException {
    if (options.proof() != null) {
      return proofs.get(options.proof());
    }
    Meanwhile events = meanwhile;
    meanwhile = () -> {};
    events.happen();
    View view = view();
    long nowMillis = cluster.nowMillis();
    Anchor anchor =
        MemorySigners.anchor(
            view, Objects.requireNonNullElse(options.challenge(), Hash.ZERO), nowMillis);
    List<Witness> witnesses =
        inReach(view).map(hub -> MemorySigners.witness(hub, view, anchor, nowMillis)).toList();
    Proof proof = MemorySigners.proof(view, witnesses, anchor);
    proofs.put(proof.hash(), new Proved(view, proof));
    return proofs.get(proof.hash());
  }

  private Reading reading(Proved at, Query query, Answer answer) throws IOException {
    byte[] asked = query == null ? new byte[0] : query.encode();
    Encoder attestation = new Encoder();
    Attestation.sign(
            at.view.roster().cluster(),
            KEY,
            0,
            at.proof,
            label,
            0,
            cluster.nowMillis(),
            Bytes.of(asked),
            answer == null ? Hash.ZERO : answer.hash())
        .write(attestation);
    var evidence =
        new Evidence(
            at.proof.hash().hex(),
            at.proof.size(),
            attestation.toByteArray(),
            asked,
            answer == null ? null : answer.encode(),
            at.proof.bytes(),
            null);
    String cursor = null;
    if (answer != null && answer.next() != null) {
      cursors.add(new Cursor(at, answer.next()));
      cursor = Integer.toString(cursors.size() - 1);
    }
    ObjectNode json =
        ApiJson.MAPPER.createObjectNode().put("status", Reading.COMPLETE).put("hub", "h0");
    List.of("reasons", "silent", "unoffered").forEach(json::putArray);
    refused.forEach(unit -> json.withArray("refusals").add(unit));
    json.put("cursor", cursor).set("evidence", ApiJson.MAPPER.valueToTree(evidence));
    return ApiJson.MAPPER.treeToValue(json, Reading.class);
  }
}
