/* Sets of up to six regions, as bit masks. A parameter names one as in ACCEPTORS=R0+R1+R2. */
#define R0 1
#define R1 2
#define R2 4
#define R3 8
#define R4 16
#define R5 32

#define CONTAINS(set, region) (((set) >> (region)) & 1)
#define SIZE(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + \
                   CONTAINS(set, 3) + CONTAINS(set, 4) + CONTAINS(set, 5))
#define MAJORITY_SIZE(set) (SIZE(set) / 2 + 1)
#define HAS_MAJORITY(subset, set) (SIZE((subset) & (set)) >= MAJORITY_SIZE(set))
