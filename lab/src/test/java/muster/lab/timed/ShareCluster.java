package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Attachment;
import muster.proof.log.UnitId;
import muster.proof.roster.Erasures;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.protocol.attach.AttachmentHost;
import muster.protocol.attach.AttachmentNode;
import muster.protocol.attach.Uploader;
import muster.protocol.share.Attached;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/** Real nodes and one real uploader in virtual time, with disks in memory. Hubs' links reorder. */
final class ShareCluster {
  private static final int TICK_MILLIS = 50;

  final SplittableRandom random;
  final List<Member> hubs = new ArrayList<>();
  final Map<Hash, byte[]> files = new HashMap<>();
  final Set<Attached> records = new HashSet<>();
  final List<Attached> unsaved = new ArrayList<>();
  final List<Attached> saved = new ArrayList<>();
  final long unit;
  final Uploader uploader;
  Roster roster;
  long millis;
  long uploadedBytes;
  int home;

  /** As at a site with one hub, which the unit dials again when it would move on. */
  boolean unitStays;

  /** Hubs whose ids differ by more have no link. */
  int reach = Integer.MAX_VALUE;

  /** Nor have these pairs. */
  final Set<Set<Integer>> cutLinks = new HashSet<>();

  Consumer<Attached> onSaved = _ -> {};

  private final TreeMap<Long, List<Runnable>> due = new TreeMap<>();
  private long link;

  final class Member implements AttachmentHost {
    final int id = hubs.size();
    final SigningKey key = SigningKey.generate(random);
    final MemoryShareDisk disk = new MemoryShareDisk();
    final List<AttachmentMessage> heard = new ArrayList<>();
    final List<String> warnings = new ArrayList<>();
    @Nullable AttachmentNode node;
    long receivedBytes;
    long recordBytes;
    long newShareBytes;
    int epochAtStart;
    int diskLosses;

    /** Until then its attachments' thread waits for the disk, while its links stay up. */
    long stalledUntilMillis;

    /** A present hub links with retired ones only while it wants them, and forgets at a restart. */
    long wantsRetiredUntilMillis;

    long capacityBytes = 1L << 40;

    /** To other hubs. Null has no limit. */
    @Nullable ThinLink uplink;

    @Nullable ThinLink downlink;

    private boolean offline;
    private int calls;

    /** What it sends in place of each message; null for nothing. */
    Function<AttachmentMessage, @Nullable AttachmentMessage> lie = message -> message;

    AttachmentNode node() {
      Objects.requireNonNull(node).see(roster, millis);
      return node;
    }

    void start() {
      wantsRetiredUntilMillis = 0;
      node = newNode();
      hubs.stream()
          .filter(other -> other.node != null)
          .forEach(other -> other.node().linkChanged(id));
    }

    /** As when its roster changes branch, which ends no link. */
    void replaceNode() {
      node().end();
      node = newNode();
    }

    private AttachmentNode newNode() {
      return new AttachmentNode(
          new AttachmentNode.Setup(id, key, disk, this, random.split()), roster);
    }

    /** It drops or garbles a random part of all that it sends. */
    void lieAtRandom(RandomGenerator lies, double honesty) {
      lie =
          message ->
              lies.nextDouble() < honesty
                  ? message
                  : lies.nextBoolean() ? null : garbled(message, lies);
    }

    /** Its links to other hubs end, with all that is on its way. */
    void hangUp() {
      offline = true;
      calls++;
      Stream.of(uplink, downlink).filter(Objects::nonNull).forEach(ThinLink::dropAll);
    }

    /** The same, and they are back at once. */
    void redial() {
      hangUp();
      offline = false;
      for (Member other : hubs) {
        if (other.id != id && other.node != null) {
          node().linkChanged(other.id);
          other.node().linkChanged(id);
        }
      }
    }

    void crash() {
      node = null;
      disk.cutPower(random);
      link += id == home ? 1 : 0;
    }

    void destroy() {
      crash();
      disk.shares.clear();
      disk.drafts.clear();
      disk.note = null;
      diskLosses++;
    }

    @Override
    public void send(int hub, AttachmentMessage message) {
      Member to = hubs.get(hub);
      AttachmentNode addressed = reaches(hub) ? to.node : null;
      AttachmentMessage told = lie.apply(message);
      if (told == null || addressed == null) {
        return;
      }
      int bytes = Wire.encode(told).length;
      int call = calls + to.calls;
      Runnable arrive =
          () ->
              carry(
                  told,
                  arrived -> {
                    if (addressed.equals(to.node) && call == calls + to.calls) {
                      to.receivedBytes += bytes;
                      if (arrived.id() == 0) {
                        to.heard.add(arrived);
                      }
                      to.node().fromHub(id, arrived);
                    }
                  });
      ThinLink.cross(uplink, hub, bytes, () -> ThinLink.cross(to.downlink, id, bytes, arrive));
    }

    @Override
    public boolean reaches(int hub) {
      return hubs.get(hub).node != null
          && !offline
          && !hubs.get(hub).offline
          && Math.abs(hub - id) <= reach
          && !cutLinks.contains(Set.copyOf(List.of(hub, id)))
          && wants(hub)
          && hubs.get(hub).wants(id);
    }

    private boolean wants(int hub) {
      return roster.quorum().contains(hub)
          || !roster.quorum().contains(id)
          || millis < wantsRetiredUntilMillis;
    }

    @Override
    public boolean holds(Attached attached) {
      return records.contains(attached);
    }

    @Override
    public long freeBytes() {
      return capacityBytes
          - recordBytes
          - Stream.concat(disk.shares.values().stream(), disk.drafts.values().stream())
              .mapToLong(bytes -> bytes.length)
              .sum();
    }

    @Override
    public void keptNewShare(long bytes) {
      newShareBytes += bytes;
    }

    @Override
    public long recordBytes() {
      return recordBytes;
    }

    @Override
    public void callRetiredHubs() {
      wantsRetiredUntilMillis = millis + 60_000;
    }

    @Override
    public void warn(String problem) {
      warnings.add(problem);
    }

    @Override
    public int epochAtStart() {
      return epochAtStart;
    }

    @Override
    public int diskLosses() {
      return diskLosses;
    }

    @Override
    public Erasures wipedKeys() {
      return roster.erasures();
    }
  }

  ShareCluster(long seed, int count, int crashes, int liars) {
    random = new SplittableRandom(seed);
    VerifyingKey unitKey = SigningKey.generate(random).verifyingKey();
    RosterChange genesis =
        new RosterChange.Genesis(
            SigningKey.generate(random).verifyingKey(),
            Hash.ZERO,
            1,
            newHubs(count),
            crashes,
            liars);
    RosterChange enrolment =
        new RosterChange.EnrolUnits(List.of(new RosterChange.NewUnit("u", "", unitKey, List.of())));
    roster = Roster.of(List.of(genesis.toRecord(0), enrolment.toRecord(1)));
    change(new RosterChange.SetRelease(ReleaseLevel.V0_4));
    unit = UnitId.of(1, unitKey);
    uploader = new Uploader(new Folder(), random.split());
    hubs.forEach(Member::start);
  }

  void change(RosterChange change) {
    roster = roster.apply(change.toRecord(millis));
  }

  void changeHubs(int added, List<Integer> retired, int crashes, int liars) {
    changeHubs(added, retired, crashes, liars, false);
  }

  void changeHubs(int added, List<Integer> retired, int crashes, int liars, boolean forced) {
    int epoch = roster.quorum().epoch();
    change(new RosterChange.ChangeHubs(newHubs(added), retired, crashes, liars, forced));
    assertThat(roster.quorum().epoch()).as("the change applies").isGreaterThan(epoch);
    hubs.subList(hubs.size() - added, hubs.size()).forEach(Member::start);
    hubs.forEach(hub ->
        hub.wantsRetiredUntilMillis = Math.max(hub.wantsRetiredUntilMillis, millis + 10_000));
  }

  /** Abandons the changes after that roster. The hubs that they added are gone with their disks. */
  void abandonAfter(Roster kept) {
    hubs.forEach(Member::crash);
    hubs.subList(kept.hubs().size(), hubs.size()).clear();
    due.clear();
    home = 0;
    roster = kept;
    hubs.forEach(Member::start);
  }

  /** Saves a record that names a new file, which nobody sends. */
  Attached record(long writer, int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    Attached attached =
        new Attached(
            writer, records.size(), "photo", new Attachment(Hash.of(bytes), size, "image/jpeg"));
    files.put(attached.file().hash(), bytes);
    records.add(attached);
    return attached;
  }

  Attached attach(int size) {
    unsaved.add(record(unit, size));
    return unsaved.getLast();
  }

  byte[] bytesOf(Attached attached) {
    return Objects.requireNonNull(files.get(attached.file().hash()));
  }

  void startAll() {
    hubs.stream().filter(hub -> hub.node == null).forEach(Member::start);
  }

  void cutUnitsLink() {
    link++;
  }

  List<Member> serving() {
    return roster.quorum().hubs().stream().map(hubs::get).toList();
  }

  /** Says whether the condition came true in time. */
  boolean runUntil(BooleanSupplier condition, long seconds) {
    for (long end = millis + 1_000 * seconds; millis < end && !condition.getAsBoolean(); ) {
      millis += TICK_MILLIS;
      while (!due.isEmpty() && due.firstKey() <= millis) {
        due.pollFirstEntry().getValue().forEach(Runnable::run);
      }
      for (Member hub : hubs) {
        if (hub.uplink != null) {
          hub.uplink.pass(TICK_MILLIS);
        }
        if (hub.downlink != null) {
          hub.downlink.pass(TICK_MILLIS);
        }
        for (boolean busy = hub.node != null && millis >= hub.stalledUntilMillis; busy; ) {
          busy = hub.node().work() == 0;
        }
      }
      if (hubs.get(home).node == null || !roster.quorum().contains(home)) {
        moveOn();
      } else {
        uploader.advance(link, millis);
      }
    }
    return condition.getAsBoolean();
  }

  void run(long seconds) {
    boolean _ = runUntil(() -> false, seconds);
  }

  void saveAll() {
    assertThat(runUntil(unsaved::isEmpty, 3_600)).as(uploader.trouble()).isTrue();
  }

  AttachmentNode.@Nullable Found find(Member hub, Attached attached) {
    return search(hub, attached).found();
  }

  AttachmentNode.Search search(Member hub, Attached attached) {
    return Objects.requireNonNull(
        this.<AttachmentNode.Search>await(
            then -> hub.node().find(attached.file().hash(), _ -> true, 250, then)));
  }

  /** Null if the hub cannot rebuild it. */
  byte @Nullable [] fetch(Member hub, Attached attached) {
    Reading reading = new Reading(hub, attached);
    assertThat(runUntil(() -> reading.poll() != null || reading.hasFailed(), 600)).isTrue();
    return reading.poll();
  }

  /** One fetch of a file at a hub, which begins at the first poll. */
  static final class Reading {
    private final Member hub;
    private final Attached attached;
    private final Encoder content = new Encoder();
    private boolean begun;
    private boolean failed;
    private byte @Nullable [] whole;

    Reading(Member hub, Attached attached) {
      this.hub = hub;
      this.attached = attached;
    }

    /** Null until it has all. */
    byte @Nullable [] poll() {
      if (!begun) {
        begun = true;
        hub.node().find(attached.file().hash(), _ -> true, 250, search -> read(search.found(), 0));
      }
      return whole;
    }

    boolean hasFailed() {
      return failed;
    }

    private void read(AttachmentNode.@Nullable Found found, int stripe) {
      if (found == null) {
        failed = true;
      } else if (stripe == found.coding().stripes()) {
        whole = content.toByteArray();
      } else {
        hub.node()
            .read(
                found.coding(),
                stripe,
                grid -> {
                  failed = grid == null;
                  if (grid != null) {
                    content.raw(grid.content());
                    read(found, stripe + 1);
                  }
                });
      }
    }
  }

  <T> @Nullable T await(Consumer<Consumer<@Nullable T>> question) {
    List<Optional<T>> answers = new ArrayList<>();
    question.accept(answer -> answers.add(Optional.ofNullable(answer)));
    assertThat(runUntil(() -> !answers.isEmpty(), 600)).isTrue();
    return answers.getFirst().orElse(null);
  }

  private List<RosterChange.NewHub> newHubs(int count) {
    List<RosterChange.NewHub> added = new ArrayList<>();
    while (added.size() < count) {
      hubs.add(new Member());
      added.add(
          new RosterChange.NewHub(
              "h" + hubs.size(), "", hubs.getLast().key.verifyingKey(), "sim", 1));
    }
    return added;
  }

  private static @Nullable AttachmentMessage garbled(
      AttachmentMessage message, RandomGenerator random) {
    byte[] frame = Wire.encode(message);
    frame[random.nextInt(1, frame.length)] ^= (byte) (1 << random.nextInt(8));
    try {
      return (AttachmentMessage) Wire.decode(frame);
    } catch (MalformedException _) {
      return null;
    }
  }

  private void moveOn() {
    home = unitStays ? home : (home + 1) % hubs.size();
    link++;
  }

  private void carry(@Nullable AttachmentMessage message, Consumer<AttachmentMessage> to) {
    carry(message, random.nextInt(1, 80), to);
  }

  private void carry(
      @Nullable AttachmentMessage message, int delayMillis, Consumer<AttachmentMessage> to) {
    if (message != null) {
      byte[] frame = Wire.encode(message);
      due.computeIfAbsent(millis + delayMillis, _ -> new ArrayList<>())
          .add(() -> to.accept((AttachmentMessage) Wire.decode(frame)));
    }
  }

  private final class Folder implements Uploader.Source {
    @Override
    public Iterable<Attached> ready() {
      return unsaved;
    }

    @Override
    public byte[] read(Attachment file, long offset, int length) {
      uploadedBytes += length;
      return Arrays.copyOfRange(
          Objects.requireNonNull(files.get(file.hash())), (int) offset, (int) offset + length);
    }

    @Override
    public void saved(Attached attached) {
      unsaved.remove(attached);
      saved.add(attached);
      onSaved.accept(attached);
    }

    @Override
    public void send(long used, AttachmentMessage message) {
      Member hub = hubs.get(home);
      carry(
          message,
          TICK_MILLIS,
          arrived -> {
            if (used == link) {
              hub.node()
                  .fromUnit(
                      unit,
                      (AttachmentMessage.OfUnit) arrived,
                      reply ->
                          carry(
                              hub.lie.apply(reply),
                              back -> {
                                if (used == link) {
                                  uploader.receive(back, roster, millis);
                                }
                              }));
            }
          });
    }

    @Override
    public void leave(long used) {
      moveOn();
    }
  }
}
