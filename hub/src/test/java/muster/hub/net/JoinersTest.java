package muster.hub.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import muster.io.address.AddressBook;
import muster.io.transfer.Introduction;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.NewHub;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;

/** A node that joins at a hub whose roster never ends. The hub hangs up on its first frame. */
class JoinersTest implements LinkHooks {
  private final List<Message> heard = new CopyOnWriteArrayList<>();

  @Test
  void aNodeShowsThatItIsAliveWhileItWaitsForTheRoster() throws IOException {
    Random random = new Random(1);
    SigningKey hubKey = SigningKey.generate(random);
    try (Station hub = new Station(hubKey, this, AddressBook.on(null), new Message.Ping())) {
      int port = hub.listen(0);
      hub.enrol(roster(SigningKey.generate(random), hubKey, port));

      assertThatIOException()
          .isThrownBy(
              () -> Introduction.ask("127.0.0.1", port, SigningKey.generate(random), Hash.ZERO));
    }

    assertThat(heard).startsWith(new Message.Ping());
  }

  private static Roster roster(SigningKey authority, SigningKey key, int port) {
    NewHub hub = new NewHub("h0", "", key.verifyingKey(), "127.0.0.1", port);
    RosterChange genesis =
        new RosterChange.Genesis(authority.verifyingKey(), Hash.ZERO, 30_000, List.of(hub), 0, 0);
    return Roster.of(List.of(genesis.toRecord(0)));
  }

  @Override
  public void opened(Channel channel, Consumer<Boolean> holdReads) {
    channel
        .pipeline()
        .addBefore(
            channel.pipeline().context(TlsConnection.class).name(),
            "overhear",
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                heard.add(Wire.decode(ByteBufUtil.getBytes(frame)));
                var _ = context.close();
              }
            });
  }
}
