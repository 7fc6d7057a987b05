package org.gngtree.simulation.runtime;

import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * Routes the log of a node to the {@link Trace} of its simulation, with simulated time and the node's name. Nodes log
 * at level ERROR only for defects, so such a message is a violation.
 */
public final class SimulationLogProvider implements SLF4JServiceProvider {
    private final IMarkerFactory markerFactory = new BasicMarkerFactory();
    private final MDCAdapter mdcAdapter = new NOPMDCAdapter();

    @Override
    public ILoggerFactory getLoggerFactory() {
        return _ -> new TraceLogger();
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return markerFactory;
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return mdcAdapter;
    }

    @Override
    public String getRequestedApiVersion() {
        return "2.0.99";
    }

    @Override
    public void initialize() {}

    private static final class TraceLogger extends LegacyAbstractLogger {
        private static final long serialVersionUID = 1L;

        @Override
        public boolean isTraceEnabled() {
            return false;
        }

        @Override
        public boolean isDebugEnabled() {
            return isWarnEnabled();
        }

        @Override
        public boolean isInfoEnabled() {
            return isWarnEnabled();
        }

        @Override
        public boolean isWarnEnabled() {
            SimulatedProcess process = SimulatedProcess.findCurrent();
            return process != null && process.getTrace().isLogging();
        }

        @Override
        public boolean isErrorEnabled() {
            return true;
        }

        @Override
        protected @Nullable String getFullyQualifiedCallerName() {
            return null;
        }

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, @Nullable Throwable exception) {
            SimulatedProcess process = SimulatedProcess.findCurrent();
            if (process == null) {
                return;
            }
            String name = process.getMachine().getName();
            String message = MessageFormatter.basicArrayFormat(pattern, arguments);
            if (level == Level.ERROR) {
                String stackTrace = exception == null ? "" : ": " + Trace.formatStackTrace(exception);
                process.getTrace().reportLoggedError(name + ": " + message + stackTrace);
            } else {
                process.getTrace().writeLog(name, exception == null ? message : message + ": " + exception);
            }
        }
    }
}
