package muster.api.serve;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.ReferenceCountUtil;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Predicate;

/**
 * The connections of an HTTP server that have shown no token. They have a fixed number of places,
 * each with little memory, and the oldest gives way. So they can neither fill the heap nor keep
 * anyone out. All but {@link #count} is for the server's one event loop.
 */
public final class UnauthenticatedConnections {
  public static final int MAX_CONNECTIONS = 512;

  private static final int MAX_HEAD_BYTES = 16 << 10;

  /** Each takes about 100 bytes of the heap, however short it is. */
  private static final int MAX_HEADERS = 128;

  private static final HttpHeadersFactory FEW_HEADERS =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new DefaultHttpHeaders() {
            @Override
            public HttpHeaders add(CharSequence name, Object value) {
              if (size() == MAX_HEADERS) {
                throw new IllegalArgumentException("too many headers");
              }
              return super.add(name, value);
            }
          };
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return newHeaders();
        }
      };

  private final SequencedSet<Channel> oldestFirst = new LinkedHashSet<>();
  private final Predicate<HttpRequest> hasToken;
  private volatile int count;

  public UnauthenticatedConnections(Predicate<HttpRequest> hasToken) {
    this.hasToken = hasToken;
  }

  /**
   * Takes a new connection, and adds the HTTP codec, and any handlers that come before the token's
   * check.
   */
  public void admit(Channel channel, ChannelHandler... first) {
    if (oldestFirst.size() == MAX_CONNECTIONS) {
      var _ = oldestFirst.removeFirst().close();
    }
    oldestFirst.add(channel);
    count = oldestFirst.size();
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setHeadersFactory(FEW_HEADERS)
            .setTrailersFactory(FEW_HEADERS);
    channel.pipeline().addLast(new HttpServerCodec(limits)).addLast(first).addLast(new Watch());
  }

  public int count() {
    return count;
  }

  public boolean has(Channel channel) {
    return oldestFirst.contains(channel);
  }

  private void forget(Channel channel) {
    oldestFirst.remove(channel);
    count = oldestFirst.size();
  }

  private final class Watch extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel channel = context.channel();
      if (message instanceof HttpRequest request && has(channel)) {
        if (hasToken.test(request)) {
          forget(channel);
        } else if (!channel.isWritable()) {
          // It asks for more while it reads none of its replies.
          var _ = channel.close();
        }
      }
      if (channel.isActive()) {
        context.fireChannelRead(message);
      } else {
        ReferenceCountUtil.release(message);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      forget(context.channel());
      context.fireChannelInactive();
    }
  }
}
