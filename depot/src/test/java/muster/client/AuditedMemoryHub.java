package muster.client;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NoSuchElementException;
import muster.api.secret.KeyState;
import muster.api.secret.Keyring;
import muster.api.secret.RecordOpener;
import muster.api.secret.WantedKey;
import muster.client.read.ConfirmationReply;
import muster.client.read.HubReads;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.RecentIntake;
import muster.client.read.ShortReply;
import muster.client.read.ShortRequest;
import muster.client.read.ShownRecord;
import muster.proof.audit.AuditSource;
import muster.proof.check.RecordProof;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.ProofFile;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;

/**
 * A {@link MemoryHub} that also serves its logs and its keys, and lists decisions in small pages.
 */
record AuditedMemoryHub(MemoryHub hub) implements HubReads, AuditSource {
  @Override
  public Reading query(Question question, ReadOptions options) throws IOException {
    return hub.query(question.blobs() ? question.withLimit(3) : question, options);
  }

  @Override
  public List<FieldRecord> records(Entry entry, long from, long to) {
    return hub.view().branches().stream()
        .filter(log -> log.entry().equals(entry))
        .flatMap(log -> log.records().subList((int) from, (int) to).stream())
        .toList();
  }

  @Override
  public RecordOpener opener(SigningKey reader) {
    Roster roster = hub.view().roster();
    return new RecordOpener(
        wanted -> {
          try {
            return wanted.stream().map(one -> keyOf(one, roster)).toList();
          } catch (NoSuchElementException _) {
            throw new IOException("This hub does not hold that record.");
          }
        },
        _ -> reader == null ? Keyring.EMPTY : Keyring.of(reader, List.of(roster)));
  }

  private KeyState keyOf(WantedKey wanted, Roster roster) {
    return roster.erasures().covers(wanted.kind(), wanted.key(), wanted.timeMillis())
        ? new KeyState.Erased()
        : hub.recordKeys(roster.cluster(), List.of(wanted)).getFirst();
  }

  @Override
  public Reading prove(ReadOptions options) throws IOException {
    return hub.prove(options);
  }

  @Override
  public ConfirmationReply confirm(ProofFile file, Duration wait, boolean withNewest) {
    return hub.confirm(file, wait, withNewest);
  }

  @Override
  public ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
      throws IOException {
    return hub.proveShort(request, options, wait);
  }

  @Override
  public RecentIntake intake(Duration within) {
    return hub.intake(within);
  }

  @Override
  public void ping() {}

  @Override
  public List<ShownRecord> records(Hash proof, List<ShownRecord.Sought> asked) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<String> allKinds(ReadOptions options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public RecordProof sample(Entry entry, long position) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Peaks peaks(Entry entry, long size) {
    throw new UnsupportedOperationException();
  }
}
