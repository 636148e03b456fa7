package muster.hub.sample;

import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import muster.io.disk.Disk;
import muster.proof.cache.BoundedCache;
import muster.proof.codec.MalformedException;
import muster.protocol.sample.ColumnStore;
import muster.protocol.stripe.Certificate;
import muster.protocol.stripe.Custody;
import muster.protocol.stripe.Stripe;
import org.jspecify.annotations.Nullable;

/**
 * Columns as files: {@code UNIT/FROM.column}, and {@code FROM-N.column} for other branches. There
 * is no index to lose. A column can always be made again, so no failure here stops the hub, and
 * none is synced: that would hold up the syncs of records.
 */
public final class ColumnFiles implements ColumnStore {
  private static final Logger LOG = System.getLogger("muster.sample");
  private static final Pattern NAME = Pattern.compile("[0-9]{1,18}(-[0-9]{1,9})?\\.column");

  /** The last of the disk is left to the replica. */
  private static final long RESERVED_BYTES = 64 << 20;

  private static final int MAX_CACHED_HASHES = 80_000;

  private final Path folder;
  private final Disk volume;
  private final LongSupplier keptRoomBytes;

  /** Of the files last read or written. Most questions are about these, and not about the cells. */
  private final BoundedCache<Path, Certificate> certificates =
      new BoundedCache<>(MAX_CACHED_HASHES, certificate -> certificate.columns().size() + 16);

  /** By log, which file has which stripe, as the files' first bytes say. */
  private final Map<Long, Map<Stripe, String>> names = new HashMap<>();

  private boolean failing;

  /** {@code volume} is asked only for its free space. */
  public ColumnFiles(Path folder, Disk volume) {
    this(folder, volume, () -> 0);
  }

  /** Columns also stay out of the room that is kept for units' records. */
  public ColumnFiles(Path folder, Disk volume, LongSupplier keptRoomBytes) {
    this.keptRoomBytes = keptRoomBytes;
    this.folder = folder;
    this.volume = volume;
  }

  @Override
  public List<Stripe> stripes(long unit) {
    return List.copyOf(list(unit).keySet());
  }

  @Override
  public @Nullable Custody read(Stripe stripe) {
    Path file = fileOf(stripe);
    if (file == null) {
      return null;
    }
    try {
      Custody custody = Custody.fromBytes(Files.readAllBytes(file));
      MalformedException.require(custody.stripe().equals(stripe), "it is of another stripe");
      certificates.put(file, custody.certificate());
      return custody;
    } catch (IOException _) {
      // It may read well later, and be all that is left of its records. A new one can replace it.
      return null;
    } catch (MalformedException e) {
      discard(file, e);
      return null;
    }
  }

  @Override
  public @Nullable Certificate certificate(Stripe stripe) {
    Path file = fileOf(stripe);
    Certificate known = file == null ? null : certificates.get(file);
    return known != null && known.stripe().equals(stripe) && Files.exists(file)
        ? known
        : ColumnStore.super.certificate(stripe);
  }

  @Override
  public boolean put(Custody custody, @Nullable Stripe replaced) {
    Stripe stripe = custody.stripe();
    Map<Stripe, String> known = list(stripe.unit());
    String name = known.get(known.containsKey(stripe) ? stripe : replaced);
    for (int other = 0; name == null; other++) {
      String next = stripe.from() + (other == 0 ? "" : "-" + other) + ".column";
      name = known.containsValue(next) ? null : next;
    }
    try {
      if (volume.freeBytes() < RESERVED_BYTES + keptRoomBytes.getAsLong()) {
        throw new IOException("the disk is nearly full");
      }
      Path file = Files.createDirectories(folderOf(stripe.unit())).resolve(name);
      Path whole = Files.write(file.resolveSibling(file.getFileName() + ".tmp"), custody.toBytes());
      Files.move(whole, file, StandardCopyOption.ATOMIC_MOVE);
      certificates.put(file, custody.certificate());
      known.values().remove(name);
      known.put(stripe, name);
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.log(Level.WARNING, "Cannot store columns for now: " + e.getMessage());
      }
      failing = true;
    }
    return !failing;
  }

  private Path folderOf(long unit) {
    return folder.resolve(HexFormat.of().toHexDigits(unit));
  }

  private @Nullable Path fileOf(Stripe stripe) {
    String name = names.getOrDefault(stripe.unit(), Map.of()).get(stripe);
    name = name != null ? name : list(stripe.unit()).get(stripe);
    return name == null ? null : folderOf(stripe.unit()).resolve(name);
  }

  /** Brings what is known of a log's files up to date with its folder. */
  private Map<Stripe, String> list(long unit) {
    String[] found = folderOf(unit).toFile().list();
    Set<String> unknown = new HashSet<>(found == null ? List.of() : Arrays.asList(found));
    Map<Stripe, String> known = names.computeIfAbsent(unit, _ -> new HashMap<>());
    known.values().removeIf(name -> !unknown.remove(name));
    for (String name : unknown.stream().filter(NAME.asMatchPredicate()).toList()) {
      Path file = folderOf(unit).resolve(name);
      try (InputStream in = Files.newInputStream(file)) {
        Stripe stripe = Custody.stripeOf(in.readNBytes(Custody.STRIPE_NAME_BYTES));
        MalformedException.require(stripe.unit() == unit, "it is of another log");
        known.put(stripe, name);
      } catch (IOException _) {
        // The next listing tries it again.
      } catch (MalformedException e) {
        discard(file, e);
      }
    }
    return known;
  }

  private static void discard(Path file, Exception cause) {
    boolean deleted = file.toFile().delete();
    LOG.log(
        Level.WARNING,
        "Cannot use "
            + file
            + ": "
            + cause.getMessage()
            + (deleted ? ". It will be made again." : ""));
  }
}
