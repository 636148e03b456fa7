package muster.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordKey;
import muster.proof.log.RecordProtection;

/** Makes records that hubs take for protected ones, and searches disks for their keys. */
public final class KeyedRecords {
  private KeyedRecords() {}

  /** The same record with a new key. Its body stays as it is, since no hub reads that. */
  public static FieldRecord protect(FieldRecord plain, RandomGenerator random) {
    RecordKey key = RecordKey.random(random);
    return plain
        .with(plain.details().withProtection(new RecordProtection(key.hash())))
        .withRecordKey(key);
  }

  /** A log entry whose blob is so many random bytes. */
  public static FieldRecord entry(
      String kind, String key, long timeMillis, int blobBytes, RandomGenerator random) {
    byte[] blob = new byte[blobBytes];
    random.nextBytes(blob);
    return protect(
        FieldRecord.of(kind, key, Op.LOG, timeMillis, "", List.of(), "null".getBytes(UTF_8), blob),
        random);
  }

  /** Those of the records whose keys are anywhere in the bytes of any file. */
  public static List<FieldRecord> withKeysOn(Disk disk, List<FieldRecord> records)
      throws IOException {
    Set<Long> highs =
        records.stream()
            .map(record -> Objects.requireNonNull(record.recordKey()).high())
            .collect(Collectors.toSet());
    Set<RecordKey> found = new HashSet<>();
    for (String name : records.isEmpty() ? List.<String>of() : disk.list()) {
      ByteBuffer bytes = ByteBuffer.wrap(readable(disk, name));
      for (int at = 0; at + RecordKey.BYTES <= bytes.limit(); at++) {
        if (highs.contains(bytes.getLong(at))) {
          found.add(new RecordKey(bytes.getLong(at), bytes.getLong(at + Long.BYTES)));
        }
      }
    }
    return records.stream().filter(record -> found.contains(record.recordKey())).toList();
  }

  /** With zeros for bad sectors. */
  private static byte[] readable(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.openToRead(name)) {
      byte[] bytes = new byte[Math.toIntExact(file.size())];
      for (int at = 0; at < bytes.length; at += 4_096) {
        try {
          file.read(at, ByteBuffer.wrap(bytes, at, Math.min(4_096, bytes.length - at)));
        } catch (IOException _) {
          // Nobody can read it.
        }
      }
      return bytes;
    }
  }
}
