package lockstep.client;

/** A request did not commit, or is not known to have. The subclass says which. */
public abstract sealed class LockstepException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final Reason reason;
    private final byte[] id;

    private LockstepException(String status, Reason reason, Data id) {
        super(status + " (" + reason.code() + "): " + reason.message());
        this.reason = reason;
        this.id = id.bytes;
    }

    public Reason reason() {
        return reason;
    }

    /** The id under which the request was sent. It is empty if there was none. */
    public Data id() {
        return Data.of(id);
    }

    /** It ran, and changed nothing. A repeat under the same id gets the same abort. */
    public static final class Aborted extends LockstepException {
        private static final long serialVersionUID = 1;
        private final Position position;

        Aborted(Reason reason, Data id, Position position) {
            super("aborted", reason, id);
            this.position = position;
        }

        public Position position() {
            return position;
        }
    }

    /** This call has had no effect, and never will. An earlier call with the same id may have. */
    public static final class Refused extends LockstepException {
        private static final long serialVersionUID = 1;

        Refused(Reason reason, Data id) {
            super("refused", reason, id);
        }
    }

    /** It may have taken effect, or may yet. Send it again with its {@link #id} to find out. */
    public static sealed class Unknown extends LockstepException {
        private static final long serialVersionUID = 1;

        Unknown(Reason reason, Data id) {
            super("unknown", reason, id);
        }
    }

    /** It is durable and will run, but its outcome did not come in time. Send it again with its id for that. */
    public static final class Saved extends Unknown {
        private static final long serialVersionUID = 1;

        Saved(Data id) {
            super(Reason.passing("saved", "it will run, but its outcome is not known yet"), id);
        }
    }
}
