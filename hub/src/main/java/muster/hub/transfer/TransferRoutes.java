package muster.hub.transfer;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import muster.client.read.ApiException;
import muster.client.read.HubStatus;
import muster.client.read.Ingested;
import muster.client.read.Names;
import muster.client.read.RosterCopies;
import muster.hub.api.Disclosure;
import muster.hub.api.Reply;
import muster.hub.api.Request;
import muster.hub.api.Role;
import muster.hub.api.Route;
import muster.hub.read.KeyReader;
import muster.io.transfer.SignedRoster;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.protocol.node.Effect;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * The API behind {@code export}, {@code ingest} and {@code roster}.
 *
 * @param intake completes once a run is durable, or has been refused
 */
public record TransferRoutes(
    Supplier<@Nullable HubView> views,
    Function<Run, CompletableFuture<Effect.Ingested>> intake,
    NeededHubs neededHubs,
    StatusSource status) {
  /** Names the hubs that may still have something to hand over, besides records. */
  public interface NeededHubs {
    List<Integer> under(Roster roster);
  }

  private static final String LAST_COPY = "last_copy";

  /** How this hub and its peers are doing. */
  public interface StatusSource {
    HubStatus get() throws ApiException, InterruptedException;
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/roster", Role.COURIER, Set.of(), _ -> roster())
            .disclosing(Disclosure.NO_RECORDS),
        Route.get("/v1/roster/copies", Role.READ, Set.of("size", "root"), this::copies)
            .disclosing(Disclosure.NO_RECORDS),
        Route.get("/v1/export", Role.AUDIT, Set.of(LAST_COPY), request -> export(request, null)),
        Route.post(
            "/v1/export",
            Role.AUDIT,
            Set.of(LAST_COPY),
            request -> export(request, request.body("a frontier", Frontier::read))),
        Route.post("/v1/ingest", Role.ADMIN, Set.of("checked"), this::ingest)
            .disclosing(Disclosure.NO_RECORDS));
  }

  /** Whole, so that it is charged its own size and works while slow exports fill their share. */
  private Reply roster() throws IOException {
    var out = new ByteArrayOutputStream();
    new Exporter(view().holdings(), out).addOustedRosters().finish();
    return Reply.binary(out.toByteArray());
  }

  private Reply copies(Request request) throws IOException {
    Hash root = request.hash("root");
    if (root == null) {
      throw ApiException.badRequest("Give the root of the roster with the change in it.");
    }
    Entry change = new Entry(UnitId.ROSTER, request.requiredNumber("size", Long.MAX_VALUE), root);
    HubView view = view();
    RosterCopies copies = new RosterTally(view, change).copies();
    List<Integer> needed = copies.handedOver() ? neededHubs.under(view.roster()) : List.of();
    Names names = new Names(view.roster());
    return Reply.json(
        needed.isEmpty()
            ? copies
            : new RosterCopies(
                copies.copies(), copies.needed(), false, needed.stream().map(names::hub).toList()));
  }

  private Reply export(Request request, @Nullable Frontier since) throws ApiException {
    boolean isLastCopy = request.flag(LAST_COPY) && request.role() == Role.ADMIN;
    HubView view = mendedView();
    if (KeyReader.mayHoldErasedKeys(view) && !isLastCopy) {
      throw KeyReader.givesNoKeys(
          "Export from another hub. If none has these records, use an admin token and --last-copy.");
    }
    return new Reply.Streamed(
        out -> new Exporter(view.holdings(), out).addRecordsBeyond(since).finish());
  }

  /** Rot that is found just before an export is mended as soon as any that it finds itself. */
  private HubView mendedView() throws ApiException {
    long startNanos = System.nanoTime();
    for (HubView view = view(); ; view = view()) {
      if (!view.damaged()) {
        return view;
      }
      if (!PatientReader.mayWait(startNanos)) {
        throw new ApiException(
            503,
            "This hub has damaged records. Try again once it has mended them, or export from another hub.");
      }
      PatientReader.pause();
    }
  }

  private Reply ingest(Request request) throws ApiException, InterruptedException {
    List<Run> runs =
        request.body(
            "a list of runs",
            in -> {
              MalformedException.require(
                  in.remaining() <= Ingested.MAX_REQUEST_BYTES, "it is over 2 MiB");
              return in.list(Ingested.MAX_REQUEST_RUNS, Run::read);
            });
    if (!request.flag("checked")) {
      requireHarmless(runs);
    }
    Names names = new Names(view().roster());
    List<CompletableFuture<Effect.Ingested>> outcomes = new ArrayList<>();
    for (Run run : runs) {
      // Records keep their hashes, so this takes the work off the event loop.
      FieldRecord.leafHashes(run.records());
      outcomes.add(intake.apply(run));
    }
    long fresh = 0;
    List<Ingested.Refusal> refused = new ArrayList<>();
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
      Effect.Ingested done = outcomes.get(i).join();
      fresh += done.fresh();
      if (done.refusal() != null) {
        refused.add(
            new Ingested.Refusal(names.unit(run.unit()), run.records().size(), done.refusal()));
      }
    }
    return Reply.json(new Ingested(fresh, refused));
  }

  private void requireHarmless(List<Run> runs) throws ApiException, InterruptedException {
    HubView view = view();
    List<Run> rosterRuns =
        runs.stream()
            .filter(
                run -> run.unit() == UnitId.ROSTER && !view.holdings().holds(run.head().entry()))
            .toList();
    if (rosterRuns.isEmpty()) {
      return;
    }
    try {
      for (SignedRoster branch : SignedRoster.of(view.roster().cluster(), rosterRuns)) {
        if (!new ChangeCheck(status.get(), view.holdings().everyRosterBranch(), branch.roster())
            .passes()) {
          throw new ApiException(
              409,
              "That change of the roster would stop saving or proving, or may undo what is saved. Use `muster roster submit`.");
        }
      }
    } catch (MalformedException e) {
      throw new ApiException(
          409,
          "The roster in this request cannot be checked: "
              + e.getMessage()
              + ". Use `muster roster submit`.");
    }
  }

  private HubView view() throws ApiException {
    HubView view = views.get();
    if (view == null) {
      throw new ApiException(503, "The hub is starting. Ask again.");
    }
    return view;
  }
}
