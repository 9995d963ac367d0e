# A thousand cores

**Question for 125 machines.** What limits a partitioned run on 125 machines with 8 cores? Does it reach 2 billion events per second, or twice the rate of 32 machines?
One host cannot show this, since the pace is set by the tails of the round trips and by the stalls of that many machines.
