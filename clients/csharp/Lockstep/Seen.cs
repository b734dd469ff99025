namespace Lockstep;

/// <summary>A reading of both clocks. The monotonic one stands still while a machine is suspended.</summary>
internal readonly record struct Moment(long MonotonicMs, DateTime Wall)
{
    public static Moment Now => new(Environment.TickCount64, DateTime.UtcNow);

    public double AgeMs => Math.Max(Environment.TickCount64 - MonotonicMs, (DateTime.UtcNow - Wall).TotalMilliseconds);
}

/// <summary>What a client's answers have told it: the history mark, the greatest epoch and the log's time.</summary>
internal sealed class Seen
{
    /// <summary>A mark begins with its epoch. The rest names its branch.</summary>
    private const int EpochDigits = 16;
    private readonly object gate = new();
    private string mark = "";
    /// <summary>The branch on which the last link began. It is empty if a proxy does the checking, or the node has named none.</summary>
    private string linkedBranch = "";
    private long epoch, timeMs;
    private Moment timeAsked;

    public string Mark { get { lock (gate) return mark; } }
    public long Epoch { get { lock (gate) return epoch; } }

    public static string BranchOf(string mark) => mark[Math.Min(EpochDigits, mark.Length)..];

    public void HearLink(string heard, bool isProxy)
    {
        lock (gate) (mark, linkedBranch) = (mark == "" ? heard : mark, isProxy ? "" : BranchOf(heard));
    }

    /// <summary>
    /// False if the mark is of another branch, and what came with it must be dropped. That branch may lack what the client has
    /// seen since the call presented its own. Or no probe has checked it, and a copy of the cluster may have taken the address.
    /// </summary>
    public bool HearMark(string heard, string presented)
    {
        if (BranchOf(heard) == "") return true;
        lock (gate)
        {
            var isChecked = linkedBranch == "" || linkedBranch == BranchOf(heard) || string.CompareOrdinal(heard, mark) < 0;
            var continues = (mark == presented && isChecked) || BranchOf(mark) == BranchOf(heard);
            if (continues && string.CompareOrdinal(heard, mark) > 0) mark = heard;
            return continues;
        }
    }

    public void HearEpoch(long heard)
    {
        lock (gate) epoch = Math.Max(epoch, heard);
    }

    /// <summary>A time is as old as the question that brought it, since an answer can lie unread.</summary>
    public void HearTime(long heardMs, Moment asked)
    {
        lock (gate)
        {
            if (heardMs > 0 && asked.MonotonicMs >= timeAsked.MonotonicMs) (timeMs, timeAsked) = (heardMs, asked);
        }
    }

    /// <summary>0 if the newest time is older.</summary>
    public long TimeWithin(double maxAgeMs)
    {
        lock (gate) return timeAsked.AgeMs < maxAgeMs ? timeMs : 0;
    }
}
