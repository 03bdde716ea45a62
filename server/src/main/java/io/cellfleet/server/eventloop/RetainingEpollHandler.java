package io.cellfleet.server.eventloop;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Netty's epoll handler, except that a socket that waits for no event stays in the epoll set.
 *
 * <p>Netty 4.2.21 removes such a socket, as after the end of its input, but still uses {@code
 * EPOLL_CTL_MOD} when a write has to wait. That fails, and truncates the output.
 */
record RetainingEpollHandler(IoHandler delegate) implements IoHandler {
  private record Registration(IoRegistration delegate) implements IoRegistration {
    @Override
    public long submit(IoOps ops) {
      // epoll always reports errors and hangups. Without EPOLLET, it would do so in every pass.
      return delegate.submit(ops.equals(EpollIoOps.NONE) ? EpollIoOps.EPOLLET : ops);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // Netty declares the signature.
    public <T> T attachment() {
      return delegate.attachment();
    }

    @Override
    public boolean isValid() {
      return delegate.isValid();
    }

    @Override
    public boolean cancel() {
      return delegate.cancel();
    }
  }

  static IoHandlerFactory createFactory() {
    return executor -> new RetainingEpollHandler(EpollIoHandler.newFactory().newHandler(executor));
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return new Registration(delegate.register(handle));
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return delegate.run(context);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
