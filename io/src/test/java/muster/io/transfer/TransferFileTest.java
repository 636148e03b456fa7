package muster.io.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferFileTest {
  private static final SigningKey AUTHORITY = key(0);

  private final Roster roster = roster();

  @Test
  void aRosterComesBackAsItWasSigned() throws IOException {
    SignedRoster signed = SignedRoster.sign(roster, AUTHORITY, 1);
    assertThat(read(bytes(signed))).containsExactly(signed);
  }

  @Test
  void aRosterThatAnotherKeySignedIsRefused() throws IOException {
    byte[] file = bytes(SignedRoster.sign(roster, key(1), 1));
    assertThatThrownBy(() -> read(file)).hasMessageContaining("the authority did not sign");
  }

  @Test
  void everyTruncationAndEveryChangedByteIsNoticed() throws IOException {
    byte[] file = bytes(SignedRoster.sign(roster, AUTHORITY, 1));
    for (int at = 0; at < file.length; at++) {
      byte[] cut = Arrays.copyOf(file, at);
      byte[] changed = file.clone();
      changed[at] ^= 0x40;
      assertThatThrownBy(() -> read(cut)).isInstanceOf(MalformedException.class);
      assertThatThrownBy(() -> read(changed)).isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void filesThatWereJoinedAreNotTakenForTheFirstAlone() throws IOException {
    byte[] file = bytes(SignedRoster.sign(roster, AUTHORITY, 1));
    byte[] twice = ByteBuffer.allocate(2 * file.length).put(file).put(file).array();
    assertThatThrownBy(() -> read(twice)).hasMessageContaining("past its end");
  }

  /** The runs are large enough for the scanner to read the file in several parts. */
  @Test
  void aScanFindsEveryRunThatDamageHasSpared(@TempDir Path folder) throws IOException {
    var random = new SplittableRandom(1);
    var out = new ByteArrayOutputStream();
    var writer = new TransferWriter(out, roster.cluster(), Frontier.of(List.of(roster.entry())));
    List<Run> runs = new ArrayList<>();
    List<Integer> starts = new ArrayList<>();
    Seal seal = SignedRoster.sign(roster, AUTHORITY, 1).seal();
    for (int i = 0; i < 10; i++) {
      byte[] blob = new byte[1_000_000];
      random.nextBytes(blob);
      var record = FieldRecord.of("k", "", Op.LOG, i, "", List.of(), new byte[] {'1'}, blob);
      runs.add(new Run(1, null, List.of(record), seal));
      starts.add(out.size());
      writer.add(runs.getLast());
    }
    writer.finish();
    byte[] file = out.toByteArray();
    file[starts.get(0)] ^= 0x40;
    file[starts.get(2) + 2] ^= 1;
    Arrays.fill(file, starts.get(4), starts.get(5) + 4096, (byte) 0);

    List<Run> found = new ArrayList<>();
    try (var scanner = new RunScanner(Files.write(folder.resolve("file"), file), starts.get(0))) {
      for (Run run = scanner.next(); run != null; run = scanner.next()) {
        found.add(run);
      }
    }

    runs.subList(4, 6).clear();
    assertThat(found).isEqualTo(runs);
  }

  private static SigningKey key(int number) {
    return SigningKey.fromSeed(Hash.of(new byte[] {(byte) number}).toArray());
  }

  private static Roster roster() {
    var hub = new RosterChange.NewHub("h0", "", key(1).verifyingKey(), "localhost", 1);
    var genesis =
        new RosterChange.Genesis(AUTHORITY.verifyingKey(), Hash.ZERO, 1_000, List.of(hub), 0, 0);
    return Roster.of(List.of(genesis.toRecord(0), new RosterChange.SetMaxAge(5_000).toRecord(0)));
  }

  private static byte[] bytes(SignedRoster signed) throws IOException {
    var out = new ByteArrayOutputStream();
    signed.writeTo(out);
    return out.toByteArray();
  }

  private static List<SignedRoster> read(byte[] file) throws IOException {
    try (var reader = new TransferReader(new ByteArrayInputStream(file))) {
      return SignedRoster.readFrom(reader);
    }
  }
}
