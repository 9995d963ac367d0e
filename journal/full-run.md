# The full run

**Questions for 32 machines.** How many machines should the default take, before and during the live event? How far is the run from the limit of a lockstep without events, and how much faster than 0.4.0?
Are all 20 minutes of `subscribers.toml` saved within an hour, if one machine loses power during the live event, and later the leader?
