package muster.client.read;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a hub says about itself, its peers and the units. None of it is signed.
 *
 * @param release the release whose formats the roster has turned on
 * @param status the label that an ordinary read would get now
 * @param completeAsOf see {@link Reading#completeAsOf}
 * @param declaredLoss says that saved records may be missing, whatever the label; else null
 * @param refusals says that hubs are refusing reports; else null
 * @param records how many records the hub's frontier holds
 * @param behindRecords how many more records its peers list
 * @param catchUp null unless it has been far behind them for some seconds
 * @param unsaved what its units wait to have saved; null at a hub before 0.5
 * @param unindexedRecords how many of those that it holds are not yet ready for queries
 * @param lost whether the hub lost its disk and has not recovered yet
 * @param uncounted whether it is lost, damaged, retired or has yet to take over, so that its word
 *     does not count
 * @param safeToStop whether saving and proving would go on without this hub, and nothing is held by
 *     it alone
 * @param stopAdvice why it is or is not safe to stop
 * @param forks units whose log has more than one branch
 * @param damaged units whose records on this hub's disk await repair
 * @param suspects peers that sent bad data or withheld it
 * @param needUpgrade hubs and units that were last refused because their release is too old
 * @param onPreviousRelease hubs and units that ran the release before this hub's when last seen.
 *     Until the newest formats are on, it also has the hubs that have not been seen.
 * @param inTheClear null unless records of a protected kind have come unencrypted
 * @param denied null unless a unit has written outside its grant
 * @param invitations null unless the roster has invited units that are not revoked
 * @param units the roll call; null unless it was asked for
 */
public record HubStatus(
    String hub,
    String region,
    String cluster,
    String version,
    @Nullable String release,
    String status,
    String root,
    @JsonProperty("age_ms") @Nullable Long ageMillis,
    @Nullable String completeAsOf,
    List<String> reasons,
    @Nullable String declaredLoss,
    @Nullable List<String> refusals,
    long records,
    long behindRecords,
    @Nullable CatchUp catchUp,
    @Nullable UnsavedRecords unsaved,
    long unindexedRecords,
    boolean lost,
    boolean uncounted,
    boolean safeToStop,
    String stopAdvice,
    Budget budget,
    List<Peer> peers,
    List<String> silent,
    List<String> forks,
    List<String> damaged,
    List<String> suspects,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> needUpgrade,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> onPreviousRelease,
    @Nullable InTheClear inTheClear,
    @Nullable Denied denied,
    @Nullable Invitations invitations,
    Disk disk,
    Counters counters,
    @Nullable Sampling sampling,
    @Nullable List<Unit> units) {
  /**
   * A catch-up under way.
   *
   * @param fetchedRecords since it began, or since the hub last started
   * @param leftMillis an estimate; null while the hub is not gaining on its peers
   */
  public record CatchUp(long fetchedRecords, @JsonProperty("left_ms") @Nullable Long leftMillis) {}

  /**
   * The records of the hub's connected units that are not yet saved.
   *
   * @param records how many wait for each reason
   * @param longest some of the units, those that have had no save for longest first
   * @param windowBytes how much the hub may have under way to its peers
   */
  public record UnsavedRecords(
      Map<String, Long> records, List<WaitingUnit> longest, long windowBytes) {}

  /**
   * A unit with records that are not yet saved.
   *
   * @param waitedMillis since its last save, or since it began to wait
   */
  public record WaitingUnit(
      String name, String reason, long records, @JsonProperty("waited_ms") long waitedMillis) {}

  /**
   * Records of protected kinds that came unencrypted.
   *
   * @param latest the last such record of each of some units, newest first
   */
  public record InTheClear(long records, List<String> latest) {}

  /**
   * Records that their units' grants deny, wholly or in what they supersede.
   *
   * @param units the hundred with the most
   */
  public record Denied(long records, List<DeniedUnit> units) {}

  /** {@code lastSeq} is the position of the last such record. */
  public record DeniedUnit(String unit, long records, long lastSeq) {}

  /**
   * The invited units that are not revoked, by what hubs have seen of their invitations.
   *
   * @param unused no device has reached a hub, and the log is empty
   * @param usedTwice a second device has come with it
   * @param shared those of them whose second device was let in too, by a hub that was cut off
   */
  public record Invitations(
      long invited, List<String> unused, List<String> usedTwice, List<String> shared) {}

  /** This hub and the peers that it can reach. */
  public long hubsInReach() {
    return 1 + peers.stream().filter(Peer::inReach).count();
  }

  /** The names of those of them whose disks take writes. */
  public List<String> writableHubs() {
    return names(disk.writable(), writablePeers());
  }

  /** The names of the hubs that were lost when last heard, this one included. */
  public List<String> lostHubs() {
    return names(lost, peers.stream().filter(Peer::lost));
  }

  private List<String> names(boolean withThis, Stream<Peer> others) {
    return Stream.concat(withThis ? Stream.of(hub) : Stream.empty(), others.map(Peer::name))
        .toList();
  }

  private Stream<Peer> writablePeers() {
    return peers.stream().filter(peer -> peer.inReach() && !peer.refusesWrites());
  }

  /** Those in reach whose receipts can save a record. */
  public long hubsSaving() {
    return (disk.writable() && !lost && !uncounted ? 1 : 0)
        + writablePeers().filter(peer -> !peer.lost() && !peer.uncounted()).count();
  }

  /** The fault budget: how many receipts save a record, and how many witnesses prove a hub. */
  public record Budget(
      int hubs,
      int units,
      int crashes,
      int liars,
      int receipts,
      int witnesses,
      @JsonProperty("max_age_ms") long maxAgeMillis) {}

  /**
   * Another hub.
   *
   * @param version its release; null if it has not been heard since this hub started
   * @param reach {@code direct}, {@code routed} through other hubs, or {@code none}
   * @param heardMillis the age of its newest inventory; null if there is none
   * @param lagRecords records that this hub holds and that inventory does not list
   * @param aheadRecords records that that inventory lists and this hub lacks
   * @param uncounted as for this hub, by that inventory
   * @param refusesWrites whether it last said that its disk is full or failing
   * @param suspicion what it has done wrong, if anything
   * @param rosterAgeMillis this hub holds all of the roster that it held so long ago; null if that
   *     is not shown
   */
  public record Peer(
      String name,
      String region,
      @Nullable String version,
      String reach,
      @JsonProperty("heard_ms") @Nullable Long heardMillis,
      @JsonProperty("round_trip_ms") long roundTripMillis,
      long lagRecords,
      long aheadRecords,
      boolean lost,
      boolean uncounted,
      boolean refusesWrites,
      @Nullable String suspicion,
      @JsonProperty("roster_age_ms") @Nullable Long rosterAgeMillis) {
    public boolean inReach() {
      return !reach.equals("none");
    }
  }

  /**
   * One line of the roll call.
   *
   * @param version its release; null if it has not connected since this hub started
   * @param heardMillis how long ago its last head came; null if none has since the hub started
   */
  public record Unit(
      String name,
      String region,
      @Nullable String version,
      long records,
      @JsonProperty("heard_ms") @Nullable Long heardMillis,
      boolean silent,
      boolean accounted,
      boolean forked,
      boolean revoked) {}

  /**
   * How coding and sampling are going. Totals are since the process started.
   *
   * @param stripes how many the hub's logs have; those not yet coded are estimated
   * @param columns of how many the hub keeps a column
   * @param lacking the latest verdicts on records that the hub lacks or cannot read
   * @param unresponsive linked peers whose last audit brought no record; a slow link or a failing
   *     disk does that
   * @param answeringCpuMillis the part of {@code cpuMillis} that went on peers' and users' requests
   * @param bytes sent and received
   */
  public record Sampling(
      long stripes,
      long columns,
      List<Availability.Stripe> lacking,
      List<String> unresponsive,
      long rebuiltStripes,
      @JsonProperty("cpu_ms") long cpuMillis,
      @JsonProperty("answering_cpu_ms") long answeringCpuMillis,
      long bytes) {
    public static final Sampling NONE = new Sampling(0, 0, List.of(), List.of(), 0, 0, 0, 0);
  }

  public record Disk(long usedBytes, long freeBytes, boolean writable) {}

  /**
   * Packets to and from hubs and units since the process started.
   *
   * @param lost of those sent
   * @param mended lost on their way here, and worked out from parity
   * @param bundlesDropped because a peer's link was too slow for them
   * @param heldUp packets that found the socket's buffer full
   */
  public record Datagrams(long sent, long lost, long mended, long bundlesDropped, long heldUp) {}

  /**
   * Where a hub's bytes have gone since its process started, and what waits now.
   *
   * @param sentBytes of messages, by class: control, repair, live and bulk
   * @param resentBytes what was sent again after a loss, and parity
   * @param repeatedBytes parts of messages that came twice
   * @param repeatedRecordBytes records that came although the hub had them
   * @param uplinkBytesPerSecond what the uplink is thought to carry
   * @param sendWaitMillis how long new records wait for the uplink
   * @param downlinkWaitMillis the queue on the downlink
   * @param lagMillis how far the processor or the disk is behind
   * @param takesPushes false while the hub fetches records at its own pace
   */
  public record LinkUse(
      Map<String, Long> sentBytes,
      long resentBytes,
      long repeatedBytes,
      long repeatedRecordBytes,
      @JsonProperty("uplink_bytes_per_s") long uplinkBytesPerSecond,
      @JsonProperty("send_wait_ms") long sendWaitMillis,
      @JsonProperty("downlink_wait_ms") long downlinkWaitMillis,
      @JsonProperty("lag_ms") long lagMillis,
      boolean takesPushes) {}

  /** Totals since the process started. Messages and bytes are those between hubs. */
  public record Counters(
      long hubMessagesSent,
      long hubMessagesReceived,
      long hubBytesSent,
      long hubBytesReceived,
      Datagrams datagrams,
      LinkUse links,
      long reads,
      long proofsBuilt,
      @JsonProperty("cpu_ms") long cpuMillis,
      long rssBytes,
      long peakRssBytes,
      @JsonProperty("uptime_ms") long uptimeMillis) {}
}
