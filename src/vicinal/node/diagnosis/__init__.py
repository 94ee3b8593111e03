"""What a node measures of its disk, its CPU and its links, and the causes of trouble that those show."""
