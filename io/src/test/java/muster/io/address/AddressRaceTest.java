package muster.io.address;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import muster.io.address.AddressBook.Resolver;
import muster.io.address.AddressRace.Attempt;
import muster.io.disk.FolderDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No socket is opened: the attempts only look at the address that they are given. */
class AddressRaceTest {
  private static final InetAddress DEAD = InetAddress.ofLiteral("127.0.0.2");
  private static final InetAddress LIVE = InetAddress.ofLiteral("::1");
  private static final Resolver BOTH = _ -> new InetAddress[] {DEAD, LIVE};
  private static final Resolver FAILING =
      name -> {
        throw new UnknownHostException(name);
      };

  private final CompletableFuture<InetAddress[]> testOver = new CompletableFuture<>();
  private Resolver resolver = BOTH;
  private final AddressBook book = new AddressBook(name -> resolver.resolve(name), null);

  @AfterEach
  void endLookUps() {
    testOver.complete(new InetAddress[0]);
  }

  @Test
  void anAddressThatNeverAnswersIsOvertakenAndGivenUp() throws Exception {
    var givenUp = new CountDownLatch(1);
    Attempt<InetAddress> attempt =
        address -> {
          try {
            new CountDownLatch(address.equals(DEAD) ? 1 : 0).await();
            return address;
          } catch (InterruptedException e) {
            givenUp.countDown();
            throw new InterruptedIOException();
          }
        };

    assertThat(AddressRace.run(book, "hub", attempt, _ -> {})).isEqualTo(LIVE);
    givenUp.await();
    assertThat(book.await("hub")).containsExactly(LIVE, DEAD);
  }

  @Test
  void aSuccessThatComesSecondIsDiscarded() throws IOException {
    var raceOver = new CompletableFuture<InetAddress>();
    var discarded = new CompletableFuture<InetAddress>();

    InetAddress first =
        AddressRace.run(
            book, "hub", at -> at.equals(DEAD) ? raceOver.join() : at, discarded::complete);
    raceOver.complete(DEAD);

    assertThat(first).isEqualTo(LIVE);
    assertThat(discarded.join()).isEqualTo(DEAD);
  }

  @Test
  void anAddressThatWorkedOutlastsLookUpsThatFailLieOrHang() throws IOException {
    assertThat(dial(book)).isEqualTo(LIVE);
    Resolver lying = _ -> new InetAddress[] {DEAD};
    for (Resolver broken : new Resolver[] {FAILING, lying, _ -> testOver.join()}) {
      resolver = broken;
      assertThat(dial(book)).isEqualTo(LIVE);
    }
  }

  @Test
  void itOutlastsARestartTooAndADamagedFileIsIgnored(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve(AddressBook.FILE_NAME), "hub=\\u12");
    dial(new AddressBook(BOTH, FolderDisk.at(folder)));

    assertThat(dial(new AddressBook(_ -> testOver.join(), FolderDisk.at(folder)))).isEqualTo(LIVE);
  }

  @Test
  void aNameThatWasNeverFoundIsAnError() {
    resolver = FAILING;
    assertThatIOException().isThrownBy(() -> dial(book)).withMessageContaining("hub");
  }

  @Test
  void aRefusalIsReportedRatherThanADeadAddress() {
    Attempt<InetAddress> attempt =
        address -> {
          throw address.equals(DEAD)
              ? new ConnectException("no route")
              : new IOException("revoked");
        };
    assertThatIOException()
        .isThrownBy(() -> AddressRace.run(book, "hub", attempt, _ -> {}))
        .withMessage("revoked");
  }

  private static InetAddress dial(AddressBook book) throws IOException {
    Attempt<InetAddress> attempt =
        address -> {
          if (!address.equals(LIVE)) {
            throw new ConnectException("no route");
          }
          return address;
        };
    return AddressRace.run(book, "hub", attempt, _ -> {});
  }
}
