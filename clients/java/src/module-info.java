/** The Java client of Lockstep. Begin with {@link lockstep.client.LockstepClient}. */
module lockstep.client {
    requires java.net.http;

    exports lockstep.client;
}
