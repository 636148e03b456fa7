package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import muster.api.Finding;
import muster.api.Words;
import muster.cli.admin.KeysToErase.Named;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.Hubs;
import muster.client.read.HubClient;
import muster.io.transfer.SignedRoster;
import muster.proof.claim.ErasureNotice;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Erasures;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster erased}. */
@Command(
    name = "erased",
    description =
        "Show which hubs have carried out the orders to erase, or those for some keys, and which have not.")
public final class ErasedCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);

  @Parameters(
      arity = "1..*",
      paramLabel = "HUB",
      description = Hubs.DESCRIPTION + " Each asks the hubs that it has a direct link with.")
  private List<Path> hubs;

  @Mixin private KeysToErase named;

  @Option(
      names = "--wait",
      paramLabel = "D",
      defaultValue = "0s",
      description = "How long to wait for every hub to be done (default: ${DEFAULT-VALUE}).")
  private Duration wait;

  @Mixin private Output output;

  /**
   * Hubs by name.
   *
   * @param notOrdered the named keys that no order covers
   * @param retired those that are out of service, and have not signed
   * @param inTheClear the named keys that have plain records, which is asked once all are done
   * @param unknown why it could not be told whether any has; else null
   */
  private record Tally(
      boolean erased,
      long orders,
      List<String> notOrdered,
      List<String> done,
      List<String> notYet,
      List<String> noAnswer,
      List<String> retired,
      List<String> inTheClear,
      @Nullable String unknown) {
    Tally despite(Finding<List<String>> plain) {
      return switch (plain) {
        case Finding.Absent<?> _ -> this;
        case Finding.Found<List<String>>(List<String> keys) ->
            new Tally(false, orders, notOrdered, done, notYet, noAnswer, retired, keys, null);
        case Finding.Unknown<?>(String why) ->
            new Tally(false, orders, notOrdered, done, notYet, noAnswer, retired, List.of(), why);
      };
    }
  }

  @Override
  public Integer call() throws IOException {
    if (named.hasBareKind()) {
      throw CommandFailure.badInput(
          "--kind needs --key.", "With neither, it shows all orders, expiries too.");
    }
    List<Named> keys = named.all();
    long startNanos = System.nanoTime();
    Tally tally = ask(keys);
    while (!tally.erased && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(wait) < 0) {
      LockSupport.parkNanos(POLL.toNanos());
      tally = ask(keys);
    }
    tally = tally.erased && !keys.isEmpty() ? tally.despite(inTheClear(keys)) : tally;
    output.result(tally, text(tally));
    return tally.erased ? Exit.DONE : tally.notOrdered.isEmpty() ? Exit.NOT_YET : Exit.FAILED;
  }

  private Finding<List<String>> inTheClear(List<Named> keys) {
    return Finding.of(
        () -> Hubs.use(hubs.getFirst(), client -> ErasurePreview.inTheClear(client, keys)));
  }

  private Tally ask(List<Named> keys) throws IOException {
    long nonce = new SecureRandom().nextLong(Long.MAX_VALUE);
    List<ErasureNotice> reports = new ArrayList<>();
    List<Roster> branches = new ArrayList<>();
    for (Path hub : hubs) {
      reports.addAll(Hubs.use(hub, client -> client.erasureReports(nonce)));
      List<SignedRoster> signed = Hubs.use(hub, HubClient::roster);
      Roster first = branches.isEmpty() ? signed.getFirst().roster() : branches.getFirst();
      branches.addAll(Sources.within(first.cluster(), hub, signed));
    }
    List<Roster> tips = Roster.tips(branches.getFirst(), branches);
    Map<VerifyingKey, Erasures> wiped = new HashMap<>();
    for (Roster tip : tips) {
      for (ErasureNotice report : reports) {
        Erasures said = report.wiped(tip, nonce);
        if (said != null) {
          wiped.put(tip.hubs().get(report.hub()).key(), said);
        }
      }
    }
    return tally(keys, tips, wiped);
  }

  private static Tally tally(
      List<Named> keys, List<Roster> tips, Map<VerifyingKey, Erasures> wiped) {
    List<RosterChange.Erase> orders =
        tips.stream().flatMap(tip -> tip.orders().stream()).distinct().toList();
    List<RosterChange.Erase> wanted =
        keys.isEmpty()
            ? orders
            : List.of(new RosterChange.Erase(keys.stream().map(Named::hashed).toList(), List.of()));
    Set<ErasedKey> ordered = Erasures.ordered(orders).keys();
    List<String> notOrdered =
        keys.stream().filter(key -> !ordered.contains(key.hashed())).map(Named::toString).toList();
    Roster chosen = Roster.choose(tips);
    Map<VerifyingKey, String> names = new LinkedHashMap<>();
    Set<VerifyingKey> serving = new HashSet<>();
    for (Roster tip : tips) {
      for (HubInfo hub : tip.hubs()) {
        names.put(hub.key(), hub.name());
        if (tip.quorum().contains(hub.id()) && (chosen == null || chosen.equals(tip))) {
          serving.add(hub.key());
        }
      }
    }
    List<String> done = new ArrayList<>();
    List<String> notYet = new ArrayList<>();
    List<String> noAnswer = new ArrayList<>();
    List<String> retired = new ArrayList<>();
    names.forEach((key, name) -> {
      Erasures said = wiped.get(key);
      if (said != null && wanted.stream().allMatch(said::includes)) {
        done.add(name);
      } else if (!serving.contains(key)) {
        retired.add(name);
      } else {
        (said == null ? noAnswer : notYet).add(name);
      }
    });
    return new Tally(
        notYet.isEmpty() && noAnswer.isEmpty(),
        orders.size(),
        notOrdered,
        done,
        notYet,
        noAnswer,
        retired,
        List.of(),
        null);
  }

  private static String text(Tally tally) {
    if (!tally.notOrdered.isEmpty()) {
      return "NOT ERASED: no order at this hub covers "
          + Words.some(tally.notOrdered)
          + ".\nSign one with `muster erase`, and publish it with `muster roster submit`.";
    }
    if (!tally.inTheClear.isEmpty()) {
      return "NOT ALL ERASED: every hub has wiped its keys, but records of "
          + Words.some(tally.inTheClear)
          + " were written in the clear, and stay readable.";
    }
    if (tally.unknown != null) {
      return "NOT SHOWN TO BE ALL ERASED: every hub has wiped its keys, but records that were written in the clear could not be looked for. "
          + tally.unknown;
    }
    if (tally.orders == 0 && tally.erased) {
      return "There is no order to erase anything.";
    }
    return (tally.erased
            ? "Erased: every hub in service has signed that it has wiped its disk."
            : "NOT YET ERASED everywhere.")
        + line("Done", tally.done)
        + line("Not yet", tally.notYet)
        + line("No answer (down, or with no direct link to the hub that you asked)", tally.noAnswer)
        + line("Retired and not known to be done, so destroy their disks", tally.retired);
  }

  private static String line(String title, List<String> names) {
    return names.isEmpty() ? "" : "\n" + title + ": " + String.join(", ", names) + ".";
  }
}
