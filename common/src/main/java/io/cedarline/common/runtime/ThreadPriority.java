package io.cedarline.common.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.util.concurrent.ThreadFactory;
import java.util.function.IntUnaryOperator;

/** Sets the operating system's priority of a thread, which {@link Thread#setPriority} does not. */
public final class ThreadPriority {
  /** A tenth of the normal weight, so a thread that holds a lock still advances on a busy node. */
  static final int LOW_NICE_VALUE = 10;

  /** Elsewhere, a nice value belongs to the whole process. */
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

  /** Binds {@code setpriority(PRIO_PROCESS, 0, niceValue)} on first use. */
  private static final class Native {
    @SuppressWarnings("restricted")
    static final IntUnaryOperator SET_NICE_VALUE =
        MethodHandleProxies.asInterfaceInstance(
            IntUnaryOperator.class,
            MethodHandles.insertArguments(
                Linker.nativeLinker()
                    .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                        FunctionDescriptor.of(
                            ValueLayout.JAVA_INT,
                            ValueLayout.JAVA_INT,
                            ValueLayout.JAVA_INT,
                            ValueLayout.JAVA_INT)),
                0,
                0,
                0));
  }

  private ThreadPriority() {}

  /** Returns a factory whose threads first lower their priority. */
  static ThreadFactory withLowPriority(ThreadFactory threads) {
    return task ->
        threads.newThread(
            () -> {
              lowerCurrentThread();
              task.run();
            });
  }

  /**
   * On Linux, permanently lowers the priority of the calling thread, and of the threads that it
   * starts. It has no effect in an unprivileged process whose priority is lower already.
   */
  public static void lowerCurrentThread() {
    if (IS_LINUX) {
      int _ = Native.SET_NICE_VALUE.applyAsInt(LOW_NICE_VALUE);
    }
  }
}
