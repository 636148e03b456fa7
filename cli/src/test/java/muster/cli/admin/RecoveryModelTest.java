package muster.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.api.pouch.Homecoming;
import muster.api.secret.Exposure;
import muster.api.secret.Keyring;
import muster.api.secret.OpeningKey;
import muster.cli.source.TransferFiles;
import muster.client.authority.KindChanges;
import muster.client.input.RefusedException;
import muster.client.outbox.KeptRecords;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import muster.io.folder.NodeFolder;
import muster.io.folder.TrustFile;
import muster.io.transfer.SignedRoster;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Grants;
import muster.proof.roster.KindReader;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.ProtectKind;
import muster.proof.roster.WrappedKey;
import muster.proof.roster.WriteGrant;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The owner and a thief sign random changes with one key, on one branch or on two, and the owner
 * recovers with {@code --keep}. Nothing tells who signed what, so every undone change must be safe
 * to have come from either. {@code RotationModelTest} has the rule for which branch wins.
 */
class RecoveryModelTest {
  private static final List<String> KINDS = List.of("casualty", "Casualty", "patient", "road");

  @TempDir Path root;
  private SplittableRandom random;
  private SigningKey stolen;
  private SigningKey safe;
  private SigningKey unitKey;
  private List<SigningKey> people;
  private long time;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("recovery.seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRecoveryKeepsAllThatProtectsAndNothingThatServesAThief(int seed) throws IOException {
    drawKeys(seed);
    Roster kept = after(first(), random.nextInt(5));
    Roster last = after(kept, random.nextInt(1, 8));
    List<Roster> undone =
        random.nextBoolean()
            ? List.of(last)
            : List.of(withFalseKeys(after(kept, random.nextInt(1, 8)), last), last);

    String said = recover(kept, undone);
    Roster next = NodeFolder.rosterIn(root.resolve("next"));
    SigningKey authority = NodeFolder.readKey(root.resolve("next"));
    List<Roster> all = Stream.concat(Stream.of(next), undone.stream()).toList();

    assertThat(next.units()).isEqualTo(kept.units());
    kept.units()
        .forEach(unit -> assertThat(next.grants(unit.id())).isEqualTo(kept.grants(unit.id())));
    for (Roster branch : undone) {
      for (long at = kept.size(); at < branch.size(); at++) {
        assertThat(said).contains("Undone: #" + at + " ");
      }
      for (ProtectKind rule : branch.protectionChanges()) {
        boolean isUndone =
            branch.protectionChanges().indexOf(rule) >= kept.protectionChanges().size();
        // A hub or a unit may have only the start of the change.
        for (long size = kept.size(); size <= next.size(); size++) {
          if (next.at(size).setsAside(branch)) {
            assertHides(next.at(size), rule, isUndone);
          }
        }
        if (rule.key() != null) {
          assertThat(opens(authority, List.of(next), rule)).isTrue();
          assertThat(laterReaderOpens(authority, next, rule)).isTrue();
          for (SigningKey person : people) {
            if (isUndone && opens(person, all, rule) && !opens(person, undone, rule)) {
              assertThat(wasDropped(person, rule.kind(), kept, undone)).isFalse();
            }
          }
        }
      }
    }
    for (ProtectKind rule : next.protections()) {
      if (rule.key() != null) {
        ProtectKind before = kept.protection(rule.kind());
        assertThat(opens(stolen, all, rule)).isFalse();
        for (SigningKey person : people) {
          assertThat(opens(person, all, rule))
              .isEqualTo(
                  before != null
                      && before.hasReader(person.verifyingKey())
                      && !wasDropped(person, rule.kind(), kept, undone));
        }
      }
    }
  }

  /** The unit follows a branch, and then a recovery that saw none of it, or only its start. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aUnitKeepsAllThatProtectsOfABranchThatARecoveryHasNotSeen(int seed) throws IOException {
    drawKeys(seed);
    Roster kept = after(first(), random.nextInt(4), this::anyChangeThatLetsTheUnitWrite);
    Roster unseen = after(kept, random.nextInt(1, 5), this::anyChangeThatLetsTheUnitWrite);
    NodeFolder.create(
        unit(), unitKey, kept.cluster(), SignedRoster.sign(kept, stolen, time).whole());
    bringToUnit(fileOf(unseen, "unseen"));
    try (Unit unit = openUnit()) {
      for (String kind : KINDS) {
        unit.append(reportOn(kind));
      }
    }
    recover(kept, List.of(unseen.at(random.nextLong(kept.size(), unseen.size()))));
    bringToUnit(root.resolve("change"));

    Roster recovered = UnitFolder.read(unit()).roster();
    assertThat(recovered.authority()).isNotEqualTo(stolen.verifyingKey());
    ProtectKind undone =
        unseen.protectionChanges().isEmpty() ? null : unseen.protectionChanges().getLast();
    boolean lacksOrder = !unseen.orders().stream().allMatch(recovered.erasures()::includes);
    boolean refused = !sendsNothingThatTheStolenKeyOpens(unseen);
    for (String kind : KINDS) {
      refused |= !writesAsProtectedAs(unseen, kind);
    }
    Path others = unit().resolve("other-branches");
    if (refused
        || lacksOrder
        || (undone != null && undone.key() != null && !opens(safe, List.of(recovered), undone))) {
      assertThat(muster("status", unit()).out()).contains("resolve-fork", others.toString());
      Path mend = root.resolve("mend");
      muster("roster", "resolve-fork", root.resolve("next"), "--seen", others, "-o", mend)
          .exitedWith(0);
      bringToUnit(mend);
      assertThat(muster("status", unit()).out()).doesNotContain("resolve-fork");
    }

    Roster mended = UnitFolder.read(unit()).roster();
    List<Roster> atUnit = new ArrayList<>(List.of(mended));
    atUnit.addAll(Files.exists(others) ? TransferFiles.branches(others) : List.of());
    assertThat(sendsNothingThatTheStolenKeyOpens(unseen)).isTrue();
    assertThat(unseen.orders()).allMatch(mended.erasures()::includes);
    assertThat(KINDS).allSatisfy(kind -> assertThat(writesAsProtectedAs(unseen, kind)).isTrue());
    for (ProtectKind rule : unseen.protectionChanges()) {
      for (SigningKey person : rule.key() == null ? List.<SigningKey>of() : people) {
        assertThat(!rule.hasReader(person.verifyingKey()) || opens(person, atUnit, rule)).isTrue();
      }
    }
  }

  /** False if the unit holds its queue back. */
  private boolean sendsNothingThatTheStolenKeyOpens(Roster branch) throws IOException {
    try (Unit unit = openUnit()) {
      long end = unit.offline().protectQueue();
      Keyring thiefs = Keyring.of(stolen, List.of(unit.roster(), branch));
      KeptRecords.visit(
          unit.folder().disk(),
          0,
          end,
          (record, _) -> {
            var protection = record.details().protection();
            if (protection != null && protection.sealing() != null && record.recordKey() != null) {
              assertThat(thiefs.key(protection.sealing().keyId())).isNull();
            }
          });
      return true;
    } catch (RefusedException heldBack) {
      return false;
    }
  }

  private FieldRecord reportOn(String kind) {
    byte[] value = "{\"age\":7,\"name\":\"Asha\"}".getBytes(UTF_8);
    return FieldRecord.of(kind, "K" + ++time, Op.SET, time, "", List.of(), value, new byte[0]);
  }

  /** False if the unit refuses the kind. What it does write, no dropped key or reader opens. */
  private boolean writesAsProtectedAs(Roster branch, String kind) throws IOException {
    List<FieldRecord> written = new ArrayList<>();
    try (Unit unit = openUnit()) {
      long at = unit.append(reportOn(kind)).position();
      KeptRecords.visit(unit.folder().disk(), at, at + 1, (record, _) -> written.add(record));
    } catch (RefusedException refusal) {
      return false;
    }
    FieldRecord record = written.getFirst();
    ProtectKind rule = branch.protection(kind);
    if (rule != null) {
      assertThat(record.isProtected()).isTrue();
      assertThat(Exposure.showsHiddenField(branch, record)).isFalse();
    }
    if (rule != null && rule.key() != null) {
      assertThat(Exposure.lacksSeal(branch, record)).isFalse();
      long keyId = record.details().protection().sealing().keyId();
      List<Roster> all = List.of(UnitFolder.read(unit()).roster(), branch);
      assertThat(Keyring.of(safe, all).key(keyId)).isNotNull();
      Stream.concat(Stream.of(stolen), people.stream())
          .filter(one -> !rule.hasReader(one.verifyingKey()))
          .forEach(one -> assertThat(Keyring.of(one, all).key(keyId)).isNull());
    }
    return true;
  }

  /** By {@code join}, or as a hub or a pouch does: whole, or a record at a time. */
  private void bringToUnit(Path change) throws IOException {
    SignedRoster signed = ChangeFile.read(change);
    int way = random.nextInt(3);
    if (way == 0) {
      var joined =
          muster("join", unit(), "--trust", unit().resolve("trust.json"), "--roster", change);
      joined.exitedWith(joined.err().contains("resolve-fork") ? 3 : 0);
      return;
    }
    try (Unit unit = openUnit()) {
      unit.offline()
          .take(new Homecoming(way == 1 ? List.of(signed.whole()) : signed.runs(), List.of()));
    }
  }

  private Unit openUnit() throws IOException {
    return Unit.open(unit(), UnitOptions.defaults().withHubs(List.of()));
  }

  private Path unit() {
    return root.resolve("unit");
  }

  private void drawKeys(int seed) {
    random = new SplittableRandom(seed);
    stolen = SigningKey.generate(random);
    safe = SigningKey.generate(random);
    people = Stream.generate(() -> SigningKey.generate(random)).limit(4).toList();
  }

  private static void assertHides(Roster roster, ProtectKind rule, boolean everyField) {
    ProtectKind now = roster.protection(rule.kind());
    assertThat(now).isNotNull();
    assertThat(now.key() != null || rule.key() == null).isTrue();
    assertThat(!everyField || rule.clear().containsAll(now.clear())).isTrue();
  }

  private static boolean wasDropped(
      SigningKey person, String kind, Roster kept, List<Roster> undone) {
    return undone.stream()
        .flatMap(
            branch -> branch.protectionChanges().stream().skip(kept.protectionChanges().size()))
        .anyMatch(
            rule -> rule.kind().equalsIgnoreCase(kind) && !rule.hasReader(person.verifyingKey()));
  }

  private static boolean opens(SigningKey reader, List<Roster> branches, ProtectKind rule) {
    OpeningKey key = Keyring.of(reader, branches).key(rule.key().id());
    return key != null && key.sealingKey().equals(rule.key());
  }

  private boolean laterReaderOpens(SigningKey authority, Roster roster, ProtectKind rule) {
    SigningKey archivist = SigningKey.generate(random);
    ProtectKind now = roster.protection(rule.kind());
    List<KindReader> readers = new ArrayList<>(now.readers());
    readers.add(new KindReader("archivist", archivist.verifyingKey()));
    var added =
        new KindChanges(authority, roster).sealed(roster, now.kind(), now.clear(), readers, false);
    return opens(archivist, List.of(roster.apply(added.toRecord(++time))), rule);
  }

  private String recover(Roster kept, List<Roster> undone) throws IOException {
    NodeFolder.writeKey(root.resolve("safe"), safe);
    Path trust = Files.write(root.resolve("trust.json"), TrustFile.encode(kept.cluster()));
    List<Object> command = new ArrayList<>(List.of("roster", "recover", root.resolve("safe")));
    command.addAll(List.of("--trust", trust, "--to", root.resolve("next"), "--keep", kept.size()));
    for (Roster branch : undone) {
      command.addAll(List.of("--seen", fileOf(branch, "seen" + undone.indexOf(branch))));
    }
    command.addAll(List.of("-o", root.resolve("change")));
    return muster(command.toArray()).exitedWith(0).out();
  }

  private Path fileOf(Roster branch, String name) throws IOException {
    try (OutputStream out = Files.newOutputStream(root.resolve(name))) {
      SignedRoster.sign(branch, stolen, time).writeTo(out);
    }
    return root.resolve(name);
  }

  private Roster first() {
    var hub =
        new RosterChange.NewHub(
            "h", "", SigningKey.generate(random).verifyingKey(), "127.0.0.1", 1);
    var genesis = new RosterChange.Genesis(stolen.verifyingKey(), Hash.ZERO, 1, List.of(hub), 0, 0);
    Roster roster = Roster.of(List.of(genesis.toRecord(0)));
    unitKey = SigningKey.generate(random);
    var unit = new RosterChange.NewUnit("u", "", unitKey.verifyingKey(), List.of());
    var naming =
        roster
            .keyChain()
            .sign(roster.cluster(), stolen, stolen.verifyingKey(), safe.verifyingKey());
    return roster
        .apply(new RosterChange.EnrolUnits(List.of(unit)).toRecord(0))
        .apply(new RosterChange.Rotate(naming).toRecord(0));
  }

  /** The branch also wraps a useless key under the id of each key of the other. */
  private Roster withFalseKeys(Roster branch, Roster other) {
    var recipient = OpeningKey.sealingKeyOf(safe.verifyingKey());
    List<WrappedKey> wrapped =
        other.protectionChanges().stream()
            .map(ProtectKind::key)
            .filter(Objects::nonNull)
            .map(key ->
                new WrappedKey(
                    key.id(),
                    recipient.id(),
                    OpeningKey.generate().wrappedFor(recipient).ciphertext()))
            .toList();
    ProtectKind decoy =
        new KindChanges(stolen, branch).withNewKey("decoy", List.of(), List.of(), List.of());
    var change =
        new ProtectKind(
            "decoy",
            List.of(),
            decoy.key(),
            List.of(),
            Stream.concat(decoy.wrapped().stream(), wrapped.stream()).toList());
    return branch.apply(change.toRecord(++time));
  }

  private Roster after(Roster base, int changes) {
    return after(base, changes, this::anyChange);
  }

  private Roster after(Roster base, int changes, Function<Roster, RosterChange> draw) {
    Roster roster = base;
    while (roster.size() < base.size() + changes) {
      RosterChange change = draw.apply(roster);
      roster = roster.objection(change) == null ? roster.apply(change.toRecord(++time)) : roster;
    }
    return roster;
  }

  private RosterChange anyChangeThatLetsTheUnitWrite(Roster roster) {
    return anyChange(roster) instanceof ProtectKind rule
        ? rule
        : new RosterChange.Erase(List.of(ErasedKey.of("casualty", "gone" + ++time)), List.of());
  }

  private RosterChange anyChange(Roster roster) {
    long unit = roster.units().getFirst().id();
    String kind = KINDS.get(random.nextInt(KINDS.size()));
    List<String> clear = Stream.of("age", "name").filter(_ -> random.nextBoolean()).toList();
    List<KindReader> readers =
        people.stream()
            .filter(_ -> random.nextInt(4) > 0)
            .map(one -> new KindReader("r" + people.indexOf(one), one.verifyingKey()))
            .toList();
    return switch (random.nextInt(8)) {
      case 0 -> new RosterChange.Revoke(new Entry(unit, random.nextInt(1, 9), Hash.ZERO));
      case 1 ->
          new RosterChange.SetGrants(
              List.of(unit),
              Grants.only(new GrantWords(kind, null, null, null).appliedTo(WriteGrant.UNLIMITED)));
      case 2 -> ProtectKind.erasable(kind, clear);
      default ->
          new KindChanges(stolen, roster)
              .sealed(roster, kind, clear, readers, random.nextBoolean());
    };
  }
}
