package muster.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import muster.api.secret.Encrypter;
import muster.api.secret.OpeningKey;
import muster.client.input.RecordJson;
import muster.client.read.ConfirmationReply;
import muster.client.read.HubReads;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.RecentIntake;
import muster.client.read.ShortReply;
import muster.client.read.ShortRequest;
import muster.client.read.ShownRecord;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.file.Anchor;
import muster.proof.file.Answers;
import muster.proof.file.Confirmation;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.file.ShortClaim;
import muster.proof.file.ShortFacts;
import muster.proof.file.ShortProof;
import muster.proof.file.ShortReads;
import muster.proof.file.ShortWitnesses;
import muster.proof.file.Witness;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.KeyArea;
import muster.proof.roster.KindReader;
import muster.proof.roster.Quorum;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;
import muster.protocol.prove.ShortDraft;

/**
 * A drawn history of roads and water, with forks, revocations, grants, protection and new hubs. Its
 * forger has {@code b} keys in service, {@code b} retired ones, and all that any hub has signed.
 */
final class ForgedStory {
  static final String OPEN = "{'kind':'road','key':'R12','op':'set','value':'open'}";
  static final String WATER = "{'kind':'supply','key':'water','op':'add','value':500}";

  /** What honest hubs signed at some time. */
  record Past(MemoryHub.View view, Anchor anchor, List<Witness> witnesses, long timeMillis) {
    static Past of(MemoryHub.View view, Hash challenge, long nowMillis) {
      Anchor anchor = MemorySigners.anchor(view, challenge, nowMillis);
      return new Past(
          view,
          anchor,
          view.roster().quorum().hubs().stream()
              .map(hub -> MemorySigners.witness(hub, view, anchor, nowMillis))
              .toList(),
          nowMillis);
    }
  }

  final Random random;
  private final int liars;
  final MemoryCluster cluster;
  final MemoryUnit desk;
  final List<MemoryUnit> teams = new ArrayList<>();
  private final List<RecordId> reports = new ArrayList<>();
  final List<Past> pasts = new ArrayList<>();
  final Set<Integer> stolen = new TreeSet<>();
  final Path folder;
  final Roster knownAtDesk;

  ForgedStory(Path temp, int seed) throws IOException {
    random = new Random(new Random(seed).nextLong());
    liars = seed % 4 == 0 ? 2 : 1;
    folder = temp.resolve("b" + liars);
    cluster = new MemoryCluster(folder, ReleaseLevel.NEWEST, liars);
    IntStream.range(0, liars).forEach(stolen::add);
    desk = cluster.enrol("desk");
    teams.add(cluster.enrol("team"));
    reports.add(teams.getFirst().save(OPEN));
    teams.getFirst().save(WATER);
    notePast();
    goOn();
    knownAtDesk = (random.nextBoolean() ? pasts.getFirst() : any(pasts)).view.roster();
  }

  void goOn() throws IOException {
    for (int left = 1 + random.nextInt(7); left > 0; left--) {
      cluster.pass(60_000);
      MemoryUnit team = any(teams);
      switch (random.nextInt(12)) {
        case 0, 1 -> report(team);
        case 2 -> team.save(WATER.replace("500", any(List.of("-300", "-500", "50"))));
        case 3 -> teams.add(cluster.enrol("team" + teams.size()));
        case 4, 5 -> fork(team);
        case 6 -> revoke(team);
        case 7 -> narrow(team);
        case 8 -> protect();
        default -> retire();
      }
      notePast();
    }
  }

  private void report(MemoryUnit team) throws IOException {
    String line =
        OPEN.replace("R12", any(List.of("R12", "R12", "r12", "R7")))
            .replace("open", any(List.of("open", "closed")))
            .replace("}", any(List.of("}", ",'supersedes':['%s']}".formatted(any(reports)))));
    FieldRecord record = RecordJson.parse(line.replace('\'', '"'), cluster.nowMillis());
    RosterChange.ProtectKind rule = cluster.roster().protection("road");
    team.append(
        null,
        List.of(rule == null ? record : new Encrypter(team.log().key()).encrypt(record, rule)));
    team.flush();
    reports.add(team.log().ids().getLast());
  }

  /** The new branch may part anywhere, and outgrows the old one. */
  private void fork(MemoryUnit team) {
    WholeLog branch = team.log().prefix(random.nextInt(team.log().size() + 1));
    while (branch.size() <= team.log().size()) {
      String line = any(List.of(OPEN, WATER)).replace('\'', '"');
      branch = branch.plus(List.of(RecordJson.parse(line, cluster.nowMillis())));
    }
    cluster.hub.take(branch);
  }

  /** Half the time at a record that no hub has. */
  private void revoke(MemoryUnit team) {
    WholeLog log = team.log();
    Entry cutOff =
        random.nextBoolean()
            ? log.prefix(random.nextInt(log.size() + 1)).entry()
            : new Entry(log.unit(), log.size() + 5L, Hash.random(random));
    cluster.change(new RosterChange.Revoke(cutOff));
  }

  private void narrow(MemoryUnit team) {
    List<KeyArea> areas = List.of(new KeyArea(any(List.of("road", "supply")), ""));
    cluster.grant(team, WriteGrant.UNLIMITED);
    cluster.grant(team, new WriteGrant(areas, areas, areas, WriteGrant.NO_QUOTA));
  }

  private void protect() {
    cluster.change(
        any(
            List.of(
                RosterChange.ProtectKind.erasable("road", List.of()),
                sealingRoads(),
                new RosterChange.Erase(List.of(ErasedKey.of("road", "R12")), List.of()))));
  }

  static RosterChange sealingRoads() {
    VerifyingKey reader = MemoryCluster.key("reader").verifyingKey();
    OpeningKey kindKey = OpeningKey.of(MemoryCluster.key("road"));
    return new RosterChange.ProtectKind(
        "road",
        List.of(),
        kindKey.sealingKey(),
        List.of(new KindReader("reader", reader)),
        List.of(kindKey.wrappedFor(OpeningKey.sealingKeyOf(reader))));
  }

  /** The forger finds the key of each hub that is replaced. */
  private void retire() {
    int next = cluster.roster().hubs().size();
    if (stolen.size() < 2 * liars) {
      var hub =
          new RosterChange.NewHub(
              "h" + next, "", MemoryCluster.key("h" + next).verifyingKey(), "localhost", next);
      cluster.change(
          new RosterChange.ChangeHubs(List.of(hub), List.of(stolen.size()), 0, liars, false));
      stolen.add(stolen.size());
    }
  }

  void notePast() {
    pasts.add(witnessed(Hash.random(random)));
  }

  private Past witnessed(Hash challenge) {
    return witnessed(cluster.hub.view(), challenge);
  }

  Past witnessed(MemoryHub.View view, Hash challenge) {
    return Past.of(view, challenge, cluster.nowMillis());
  }

  List<Hash> rootsAt(long unit, long size) {
    return cluster.hub.view().branches().stream()
        .filter(log -> log.unit() == unit && log.size() >= size)
        .map(log -> log.prefix((int) size).entry().root())
        .distinct()
        .toList();
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  boolean seldom() {
    return random.nextInt(6) == 0;
  }

  /** It picks each part of its reply from the present, from the past, or from what it can sign. */
  final class Forger implements HubReads {
    @Override
    public ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
        throws IOException {
      return new ShortReply(
          cluster.hub.prove(ReadOptions.RECENT),
          forged(request, _ -> request.queries(), options.challenge()));
    }

    ShortReply.Proved forged(
        ShortRequest request, Function<MemoryHub.View, List<Bytes>> queriesAt, Hash challenge) {
      Past now = witnessed(challenge);
      Past shown = random.nextInt(3) == 0 ? now : any(pasts);
      Proof proof = MemorySigners.proof(shown.view, shown.witnesses, shown.anchor);
      ShortDraft honest =
          MemorySigners.draft(now.view, shown.view.frontier(), proof, request.logs());
      List<Bytes> queries = queriesAt.apply(shown.view);
      Hash honestDigest = honest.digest(Answers.hashing(queries, shown.view.answers(queries)));

      MemoryHub.View view = seldom() ? withOwnHubs(shown.view) : shown.view;
      Anchor anchor = anchor(shown, now, view);
      boolean honestSign = view.equals(shown.view) && random.nextBoolean();
      ShortClaim claim =
          honestSign && !seldom() ? honest.claim() : altered(honest.claim(), view, anchor);
      List<Bytes> answers = (seldom() ? any(pasts) : shown).view.answers(queries);
      Hash digest = claim.digest(honest.hubs(), Answers.hashing(queries, answers));

      Quorum quorum = view.roster().quorum();
      Hash id = view.roster().cluster();
      List<Confirmation> signatures = new ArrayList<>();
      for (int hub : seldom() ? List.copyOf(stolen) : quorum.hubs()) {
        if (stolen.contains(hub)) {
          signatures.addAll(MemorySigners.sign(id, List.of(hub), digest));
        } else if (honestSign) {
          signatures.addAll(MemorySigners.sign(id, List.of(hub), honestDigest));
        }
      }
      var forged =
          new ShortProof(
              MemorySigners.hubsOf(view),
              new ShortWitnesses(witnesses(shown, now, view, anchor), anchor),
              claim,
              honest.frontier(),
              ShortReads.of(queries, answers),
              signatures);
      return new ShortReply.Proved(
          ShortProof.fromBytes(forged.toBytes()),
          MemorySigners.rosterPast(request.roster(), view.rosterLog(), id),
          null);
    }

    /** A roster that goes on, under its own signature, to leave only itself in service. */
    private MemoryHub.View withOwnHubs(MemoryHub.View view) {
      List<Integer> others = view.roster().quorum().hubs().stream().skip(1).toList();
      FieldRecord change = new RosterChange.ChangeHubs(List.of(), others, 0, 0, false).toRecord(0);
      WholeLog log =
          WholeLog.empty(UnitId.ROSTER, MemoryCluster.key("h0"))
              .plus(view.rosterLog().records())
              .plus(List.of(change));
      return new MemoryHub.View(log, view.roster().apply(change), view.branches());
    }

    private Anchor anchor(Past shown, Past now, MemoryHub.View view) {
      List<Hash> challenge = now.anchor.nonceParts();
      return switch (random.nextInt(8)) {
        case 0 -> shown.anchor;
        case 1 -> new Anchor(challenge, shown.anchor.chain());
        case 2, 3, 4 -> now.anchor;
        default -> MemorySigners.anchor(view, challenge.getFirst(), cluster.nowMillis());
      };
    }

    private List<Witness> witnesses(Past shown, Past now, MemoryHub.View view, Anchor anchor) {
      List<Witness> honest = (random.nextBoolean() ? now : shown).witnesses;
      List<Witness> all = new ArrayList<>();
      for (int hub : view.roster().quorum().hubs()) {
        if (stolen.contains(hub)) {
          all.add(MemorySigners.witness(hub, view, anchor, cluster.nowMillis()));
        } else {
          honest.stream().filter(one -> one.inventory().hub() == hub).forEach(all::add);
        }
      }
      return all;
    }

    private ShortClaim altered(ShortClaim claim, MemoryHub.View view, Anchor anchor) {
      ShortFacts facts = claim.facts();
      return new ShortClaim(
          claim.stateRoot(),
          0,
          0,
          claim.names(),
          new ShortFacts(
              0,
              0,
              0,
              anchor.nonce(),
              view.roster().entry(),
              facts.hubs(),
              facts.sizes(),
              List.of(),
              facts.logs()));
    }

    @Override
    public Reading query(Question question, ReadOptions options) throws IOException {
      throw new IOException("It gives no full proof.");
    }

    @Override
    public Reading prove(ReadOptions options) {
      throw new UnsupportedOperationException();
    }

    @Override
    public ConfirmationReply confirm(ProofFile file, Duration wait, boolean withNewest) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<ShownRecord> records(Hash proof, List<ShownRecord.Sought> asked) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<String> allKinds(ReadOptions options) {
      throw new UnsupportedOperationException();
    }

    @Override
    public RecentIntake intake(Duration within) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void ping() {}
  }
}
